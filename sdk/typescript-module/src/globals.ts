// The globals that a module has beside the language's own. This file runs before any of the script.

import { engine } from "./engine.js";
import { explain, misfit, show } from "./messages.js";
import { WriteError } from "./refusals.js";
import type { Declared, TableDeclaration } from "./registry.js";

function logger(level: number): (...values: unknown[]) => void {
  return (...values) => {
    const parts = values.map((value) => (typeof value === "string" ? value : show(value)));
    engine.log(level, parts.join(" "));
  };
}

function refuseWrite(
  { declaration }: Declared<TableDeclaration>,
  index: number | undefined,
): Error {
  return new WriteError(declaration.name, declaration.indexes[index ?? -1]?.name);
}

/** Libraries expect these two. They know only UTF-8, and whole texts. */
class TextEncoder {
  readonly encoding = "utf-8";

  encode(text = ""): Uint8Array {
    return engine.encodeText(String(text).toWellFormed());
  }
}

class TextDecoder {
  readonly encoding = "utf-8";

  constructor(label = "utf-8", options?: { fatal?: boolean }) {
    if (!/^utf-?8$/i.test(label) || options?.fatal) {
      throw new RangeError("a module's `TextDecoder` reads only UTF-8, and cannot be `fatal`");
    }
  }

  decode(
    bytes: Uint8Array | ArrayBuffer = new Uint8Array(),
    options?: { stream?: boolean },
  ): string {
    if (options?.stream) throw new RangeError("a module's `TextDecoder` cannot `stream`");
    const text = engine.decodeText(bytes instanceof ArrayBuffer ? new Uint8Array(bytes) : bytes);
    return (text.startsWith("\ufeff") ? text.slice(1) : text).toWellFormed();
  }
}

const [debug, info, warn, error] = [0, 1, 2, 3].map(logger);
const console = { debug, log: info, info, warn, error };
Object.assign(globalThis, { console, TextEncoder, TextDecoder });

// Libraries add frames of their own between the throw and the author's line.
Object.assign(Error, { stackTraceLimit: 24 });
engine.setHandlers(explain, misfit, refuseWrite);
