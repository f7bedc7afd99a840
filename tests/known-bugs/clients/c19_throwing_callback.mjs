// C19. A callback throws, in C# and in Rust.
import { cluster, main, player, sleep } from "./lab/lab.mjs";
import { count, last, NOTES, put } from "./lab/steps.mjs";

await main(async () => {
  const site = await cluster(1);
  await site.publish("first");
  const [csharp, rust] = [await player("csharp", site.urls), await player("rust", site.urls)];
  for (const it of [csharp, rust]) await it.ask("throw"), await it.ask("view", NOTES);
  await put(site, 1, "a");
  await sleep(1000);
  await put(site, 2, "b");
  await sleep(2000);
  const [rows, call] = [await rust.ask("rows"), await rust.ask("bump", 1, 0)];
  console.log(`csharp: the first callback threw ${count(csharp, "pump threw")} times, and the second ran ${count(csharp, "second callback")} times`);
  console.log(`rust: rows ${rows}; a later call: ${call}; ${last(rust, "closed") ?? last(rust, "disconnected") ?? "no Closed or Disconnected event"}`);
  return [!count(csharp, "second callback") && "csharp skipped the other callbacks", rows !== (await site.notes()) && !last(rust, "closed") && "rust stopped without a word"];
});
