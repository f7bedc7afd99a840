// A page that uses every React hook, as a game that has installed `@reprise/client` would.

import { useEvent, usePredictedRows, useRows, useWorld } from "@reprise/client/react";
import { StrictMode, useState } from "react";
import { createRoot } from "react-dom/client";
import predicted from "./bindings/predicted.js";
import { World } from "./bindings/world.js";

function Balances({ world, id, below }: { world: World; id: string; below: number }) {
  const accounts = world.tables.account.where((it) => it.id.lt(below));
  const { rows, isLoading } = useRows(world, accounts);
  const balances: bigint[] = [...rows].sort((a, b) => a.id - b.id).map((it) => it.balance);
  return <p id={id}>{isLoading ? "loading" : balances.join(" ")}</p>;
}

function Cheers({ world }: { world: World }) {
  const first = world.tables.cheer.where((it) => it.id.eq(0));
  const [confirmed, foreseen] = [useRows(world, first), usePredictedRows(world, first)];
  const counts = [confirmed, foreseen].map(({ rows }) => rows[0]?.count ?? 0);
  return <p id="cheers">{foreseen.isLoading ? "loading" : counts.join(" ")}</p>;
}

function Game({ world }: { world: World }) {
  const [below, setBelow] = useState(2);
  const [hasTwin, setHasTwin] = useState(true);
  const [heard, setHeard] = useState("heard");
  useEvent(world, world.events.chat, ({ text }) => setHeard((before) => `${before} ${text}`));
  return (
    <>
      <Balances world={world} id="first" below={below} />
      {hasTwin && <Balances world={world} id="twin" below={2} />}
      <Cheers world={world} />
      <button onClick={() => world.reducers.cheer()}>cheer</button>
      <p id="heard">{heard}</p>
      <p id="mistake">{useRows(world, "SELECT * FROM nothing").error?.code}</p>
      <button onClick={() => world.reducers.transfer({ from: 0, to: 1, amount: 1n })}>pay</button>
      <button onClick={() => world.reducers.say({ text: "hello" })}>say</button>
      <button onClick={() => setHasTwin(false)}>hide</button>
      <button onClick={() => setBelow(1)}>narrow</button>
    </>
  );
}

function App() {
  const [name, setName] = useState("bank");
  const nodes = location.hash.slice(1).split(",");
  const { world, isConnected, error } = useWorld(World, { nodes, world: name, predict: predicted });
  if (world) Object.assign(window, { world });
  return (
    <>
      <p id="state">{error ? "failed" : isConnected ? "connected" : "connecting"}</p>
      <button onClick={() => setName("nowhere")}>leave</button>
      {world && <Game world={world} />}
    </>
  );
}

createRoot(document.body.appendChild(document.createElement("div"))).render(
  <StrictMode>
    <App />
  </StrictMode>,
);
