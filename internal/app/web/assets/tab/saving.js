// Whether the user of this page wants to save data. Until they say, the browser's own setting decides.

import { onSaveData } from "../quality.js";
import { recall, remember } from "../memory.js";

const CHOICE = "umbra-save-data";

class Saving extends EventTarget {
  on = recall("localStorage", CHOICE) ? recall("localStorage", CHOICE) === "on" : !!navigator.connection?.saveData;
}

/** It has the event "change". */
export const saving = new Saving();

onSaveData((on) => {
  saving.on = on;
  remember("localStorage", CHOICE, on ? "on" : "off");
  saving.dispatchEvent(new Event("change"));
});
