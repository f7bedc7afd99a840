// C6. A view of 0.7 MB on a link of 2 Mbit/s, which needs 3 s.
import { main } from "./lab/lab.mjs";
import { loadView } from "./lab/steps.mjs";

await main(() => loadView(700, 60));
