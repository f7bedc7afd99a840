// The little that the game needs of the document.

/** @param {string} id */
export function element(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @param {string} id */
export function field(id) {
  return /** @type {HTMLInputElement} */ (element(id));
}

/**
 * Text is never read as markup, since other players write some of it.
 *
 * @param {string} tag
 * @param {...(Node | string)} children
 */
export function make(tag, ...children) {
  const made = document.createElement(tag);
  made.append(...children);
  return made;
}

let toastTimer = 0;

/** @param {string} text */
export function toast(text, milliseconds = 1800) {
  const note = element("toast");
  note.textContent = text.charAt(0).toUpperCase() + text.slice(1);
  note.hidden = false;
  clearTimeout(toastTimer);
  if (milliseconds < Infinity) toastTimer = setTimeout(() => (note.hidden = true), milliseconds);
}

/**
 * Tells the player why the world said no.
 *
 * @param {Error} error
 */
export function complain(error) {
  const isInDoubt = "outcome" in error && error.outcome === "unknown";
  toast(isInDoubt ? `that may have gone through, so look first: ${error.message}` : error.message);
}
