// `TextEncoder` and `TextDecoder`, which libraries expect. They know only UTF-8, and whole texts.

import { engine } from "./engine.js";

export class TextEncoder {
  readonly encoding = "utf-8";

  encode(text = ""): Uint8Array {
    return engine.encodeText(String(text).toWellFormed());
  }
}

export class TextDecoder {
  readonly encoding = "utf-8";
  readonly ignoreBOM: boolean;

  constructor(label = "utf-8", options?: { fatal?: boolean; ignoreBOM?: boolean }) {
    this.ignoreBOM = Boolean(options?.ignoreBOM);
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
    return text.startsWith("\ufeff") && !this.ignoreBOM ? text.slice(1) : text;
  }
}
