// Crossing to another region with all that one carries.
//
// The belongings leave this world in the transaction that sends them, so they are never in two places.
// Until the outcome is in, they are in the outbox, which is as durable as any table.

import {
  ensure,
  event,
  fail,
  type Infer,
  message,
  onMessage,
  onOutcome,
  reducer,
  setting,
  t,
  table,
} from "@reprise/module";
import {
  avatars,
  items,
  leave,
  players,
  purseOf,
  purses,
  record,
  register,
} from "../../../lanternfall/typescript/src/index.js";
import { mint } from "./shop.js";

/** The most lanterns that a traveller carries, which keeps a crossing within its budget. The rest stay. */
const MAX_LUGGAGE = 50;
const BUDGET = { budgetUs: 4000 };

/** The message. A field that is added later must be an option, until every region has it. */
const traveller = t.struct({
  owner: t.identity,
  name: t.string,
  gold: t.u64,
  lanterns: t.list(t.struct({ brightness: t.u32, engraving: t.string })),
});

/** Tells a client that its belongings are here, so that it can enter. `refusal` says why the ferry came back. */
export const landings = event("landing", {
  columns: { owner: t.identity, refusal: t.option(t.string) },
  visible: "owner = :caller",
});

/** A traveller who may or may not have arrived. Giving the belongings back could double them, so support staff decide. */
export const castaways = table("castaway", {
  columns: { id: t.u64, traveller, reason: t.string },
  key: "id",
  auto: "id",
});

/** Runs in the other region, once. If it fails, the sender is told that it was refused. */
export const arrive = onMessage(traveller, (_tx, it) => land(it, null), BUDGET);

/** Runs in the region that was left. */
export const crossed = onOutcome(
  traveller,
  (_tx, it, outcome) => {
    if (outcome.tag === "Refused") land(it, outcome.value);
    if (outcome.tag === "Unknown")
      castaways.insert({ id: 0n, traveller: it, reason: outcome.value });
  },
  BUDGET,
);

const ferry = message("arrive", traveller, crossed);

/** Takes the caller off the map, and sends their gold and lanterns to another region. */
export const cross = reducer({
  args: { region: t.string },
  ...BUDGET,
  run(tx, { region }) {
    ensure(setting("routes")?.split(",").includes(region), "no ferry goes there");
    const owner = tx.caller;
    const player = players.by.identity.get(owner) ?? fail("no such player");
    leave.run(tx);

    const purse = purseOf(owner);
    purses.update({ ...purse, gold: 0n });
    const lanterns: Infer<typeof traveller>["lanterns"] = [];
    for (const { id, brightness, engraving } of items.by.owner
      .equal(owner)
      .values()
      .take(MAX_LUGGAGE)) {
      items.delete(id);
      lanterns.push({ brightness, engraving });
    }
    record((totals) => {
      totals.gold_burned += purse.gold;
      totals.items_burned += BigInt(lanterns.length);
    });

    const { name } = avatars.get(player.id) ?? fail("no such player");
    ferry(region, { owner, name, gold: purse.gold, lanterns });
  },
});

function land(
  { owner, name, gold, lanterns }: Infer<typeof traveller>,
  refusal: string | null,
): void {
  if (!purses.get(owner)) register(owner, name, 0n);
  mint(owner, gold);

  // Each region numbers its own items.
  const count = BigInt(lanterns.length);
  let id = record((totals) => (totals.items_crafted += count)).items_crafted - count;
  for (const lantern of lanterns) items.insert({ id: ++id, owner, ...lantern });
  landings.emit({ owner, refusal });
}
