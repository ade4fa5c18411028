// Forms that call umbra, and fields that people copy from.

import { messageOf } from "./api.js";
import { find, make, say } from "./dom.js";

/**
 * Runs act when the form is submitted, and shows its answer or its error in
 * the output named after the form. A double click counts once.
 * @param {string} id
 * @param {() => Promise<string>} act
 */
export function onSubmit(id, act) {
  const form = find(id, HTMLFormElement);
  const contents = () => JSON.stringify([...form.querySelectorAll("input")].map((field) => field.value));
  /** The last submission, until somebody types. @type {{sent: string, at: number, busy: boolean} | undefined} */
  let last;
  form.addEventListener("input", () => {
    last = undefined;
    say(`${id}-result`, "", "plain"); // an old answer must not stand beside new text
  });
  form.addEventListener("click", (event) => {
    if (event.detail > 1 && event.target instanceof HTMLButtonElement && last) event.preventDefault();
  });
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    // act may empty or reset the form. A key that is pressed twice, or held, must not send that too.
    if (last && (last.busy || last.sent !== contents() && performance.now() - last.at < REPEAT_WITHIN_MS)) {
      last.at = performance.now();
      return;
    }
    const own = (last = { sent: contents(), at: 0, busy: true });
    await answer(`${id}-result`, act);
    Object.assign(own, { at: performance.now(), busy: false });
  });
}

/** A press that comes this soon after an answer may be a slip of the finger. */
const REPEAT_WITHIN_MS = 1000;

/** Good news is shown for this long, since it may soon be untrue. An error stays. */
const GOOD_FOR_MS = 8000;
/** The timers that clear good news, by the id of its output. @type {Map<string, number>} */
const clearing = new Map();

/**
 * Runs act, and shows its answer or its error in an output.
 * @param {string} id
 * @param {() => Promise<string>} act
 */
export async function answer(id, act) {
  /** @param {string} text @param {Tone} tone */
  const tell = (text, tone) => {
    clearTimeout(clearing.get(id));
    say(id, text, tone);
  };
  tell("", "plain");
  try {
    tell(await act(), "good");
    clearing.set(id, setTimeout(() => {
      if (find(id, HTMLElement).dataset.tone === "good") tell("", "plain");
    }, GOOD_FOR_MS));
  } catch (error) {
    tell(messageOf(error), "critical");
  }
}

/**
 * Is onSubmit that first opens the dialog ID-dialog, and runs act only if that is
 * answered yes.
 * @param {string} id
 * @param {() => Promise<string>} act
 */
export function onConfirm(id, act) {
  onSubmit(id, async () => (await confirmed(`${id}-dialog`) ? act() : ""));
}

/** Opens a dialog, and tells whether it was answered yes. @param {string} id */
export async function confirmed(id) {
  if (!self.HTMLDialogElement) return confirm(find(id, HTMLElement).querySelector("p")?.textContent ?? ""); // Safari before 15.4
  const dialog = find(id, HTMLDialogElement);
  // The dialog may open with a button under the pointer. The second click of a double click must not answer it.
  dialog.onclick = (event) => event.detail <= 1;
  dialog.returnValue = "";
  dialog.showModal();
  await new Promise((closed) => dialog.addEventListener("close", closed, { once: true }));
  return dialog.returnValue === "yes";
}

/**
 * Sets a field that people copy from, without disturbing a selection in it.
 * @param {string} id
 * @param {string} value
 */
export function offer(id, value) {
  const field = find(id, HTMLInputElement);
  if (field.value !== value) field.value = value;
}

/**
 * Puts a setting into its field whenever it changes, so that submitting an
 * untouched form changes nothing. Text that is being typed is left alone.
 * @param {HTMLInputElement} field
 * @param {string} text
 */
export function preset(field, text) {
  if (text === field.defaultValue) return;
  const typing = document.activeElement === field && field.value !== field.defaultValue;
  field.defaultValue = text;
  if (!typing) field.value = text;
}

// A button with data-copy copies the field that it names. Browsers give the clipboard
// only to local or secure pages, and may refuse it. The text is then left selected.
for (const button of document.querySelectorAll("button[data-copy]")) {
  button.addEventListener("click", async () => {
    const field = find(button.getAttribute("data-copy") ?? "", HTMLInputElement);
    try {
      await navigator.clipboard.writeText(field.value);
    } catch {
      field.type = "text";
      return field.select();
    }
    button.replaceChildren(make("span", {}, "Copied"));
    setTimeout(() => button.replaceChildren(make("span", {}, "Copy")), 1500);
  });
}
