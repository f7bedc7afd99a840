// C7. A view of 6 MB on the same link, which needs 24 s.
import { main } from "./lab/lab.mjs";
import { loadView } from "./lab/steps.mjs";

await main(() => loadView(6000, 120));
