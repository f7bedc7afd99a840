// Shows which node the player is on, and when that changes. The game itself has no need to know.

import { element, toast } from "./page.js";

const REFRESH_MS = 250;

/**
 * @param {import("./bindings/world.js").World} world
 * @param {import("./chat.js").Chat} chat
 */
export function showLink(world, chat) {
  let lostAt = 0;
  world.onDisconnected(() => (lostAt ||= performance.now()));
  world.onUpdate(() => {
    if (!lostAt) return;
    const milliseconds = Math.round(performance.now() - lostAt);
    chat.announce(`Lost a node. Playing on ${host(world)} after ${milliseconds} ms.`);
    lostAt = 0;
  });
  world.onViewLost((reason) => toast(reason.message, Infinity));
  world.onClosed((reason) => reason && toast(reason.message, Infinity));

  function refresh() {
    element("lamp").classList.toggle("live", world.isLive);
    element("node").textContent = host(world) ?? "Looking for a node…";
    const figures = [`${world.tables.location.size} nearby`, `position ${world.position}`];
    const { calls = 0, predicted = 0 } = world.prediction ?? {};
    figures.push(
      `${Math.round(world.clock.roundTripMs ?? 0)} ms`,
      `${predicted} of ${calls} predicted`,
    );
    element("figures").textContent = figures.join(" · ");
  }
  refresh();
  setInterval(refresh, REFRESH_MS);
}

/** @param {import("./bindings/world.js").World} world */
function host(world) {
  return world.node && new URL(world.node).host;
}
