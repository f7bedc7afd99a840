// `reprise dev` writes the bindings from the module, and serves world.json.
import { World } from "./bindings/world.js";

const field = document.querySelector("#field");
const news = document.querySelector("#news");
const dots = new Map();

// Each tab is a guest of its own, who stays the same player when the tab is reloaded.
const place = await (await fetch("world.json")).json();
const tokenName = `token for ${place.nodes}`;
const world = await World.connect({ ...place, token: sessionStorage[tokenName] });
sessionStorage[tokenName] = world.token;

function draw(player) {
  const dot = dots.get(player.identity) ?? field.appendChild(document.createElement("div"));
  dots.set(player.identity, dot);
  dot.className = player.identity === world.identity ? "player me" : "player";
  dot.style.background = `hsl(${player.hue} 80% 70%)`;
  dot.style.left = `${player.x}%`;
  dot.style.top = `${player.y}%`;
}

function erase(player) {
  dots.get(player.identity).remove();
  dots.delete(player.identity);
}

const players = world.tables.player;
players.onInsert(draw);
players.onUpdate(draw);
players.onDelete(erase);
world.onUpdate(() => (news.textContent = `${players.size} here. Click to walk.`));
world.onViewLost((reason) => (news.textContent = reason.message));
world.onClosed((reason) => (news.textContent = reason?.message));
await world.subscribe(players.where((player) => player.connections.gt(0)));

field.onclick = async ({ offsetX, offsetY }) => {
  const x = Math.floor((100 * offsetX) / field.clientWidth);
  const y = Math.floor((100 * offsetY) / field.clientHeight);
  await world.reducers.walk({ x, y }).catch((error) => (news.textContent = error.message));
};
