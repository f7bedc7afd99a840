// @ts-check
// A field for SQL or JSON. It keeps the ends of lines, since a comment after `--` runs as far as one.

import { make } from "./dom.js";

const MOST_ROWS = 12;

/**
 * Enter submits its form, and Shift-Enter begins a line.
 * @param {Record<string, string>} attributes
 * @returns {HTMLTextAreaElement}
 */
export function editor(attributes) {
  const field = make("textarea.sql", { spellcheck: "false", rows: 1, ...attributes });
  field.addEventListener("input", () => {
    field.rows = Math.min(field.value.split("\n").length, MOST_ROWS);
  });
  field.addEventListener("keydown", (/** @type {KeyboardEvent} */ event) => {
    if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
    event.preventDefault();
    // A click, unlike `requestSubmit`, does nothing while the button is disabled.
    field.form.querySelector("button").click();
  });
  return field;
}
