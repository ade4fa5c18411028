// Makes the browser pose as a phone. Phone.Script calls this.

/** @param {{ connection: string, answer: string }} settings */
function poseAsPhone(settings) {
  const told = { connection: settings.connection, saveData: false, level: 0.8, charging: false };
  const [connection, battery] = [new EventTarget(), new EventTarget()];

  /** @param {object} target @param {Record<string, () => unknown>} getters */
  function define(target, getters) {
    for (const [name, get] of Object.entries(getters)) Object.defineProperty(target, name, { get, configurable: true });
  }

  if (settings.connection) {
    define(connection, { type: () => told.connection, saveData: () => told.saveData });
    define(battery, { level: () => told.level, charging: () => told.charging });
    define(navigator, {
      userAgent: () => "Mozilla/5.0 (Linux; Android 10; K) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/156.0.0.0 Mobile Safari/537.36",
      connection: () => connection,
      getBattery: () => async () => battery,
    });
  } else {
    define(navigator, { userAgent: () => "Mozilla/5.0 (iPhone; CPU iPhone OS 18_0 like Mac OS X) Mobile/15E148 Safari/604.1", connection: () => undefined, getBattery: () => undefined });
    delete self.MediaStreamTrackGenerator;
  }

  /** Changes what the browser tells, with the events that a real one fires. @param {Partial<typeof told>} changes */
  function changePhone(changes) {
    Object.assign(told, changes);
    if ("connection" in changes || "saveData" in changes) connection.dispatchEvent(new Event("change"));
    if ("level" in changes) battery.dispatchEvent(new Event("levelchange"));
    if ("charging" in changes) battery.dispatchEvent(new Event("chargingchange"));
  }
  Object.assign(self, { changePhone });

  addEventListener("umbra-status", (event) => {
    const asks = /** @type {CustomEvent<Status>} */ (event).detail.relaying?.asks;
    if (asks && settings.answer) document.getElementById(settings.answer === "yes" && told.connection !== "cellular" ? "relaying-switch" : "relaying-no")?.click();
  });
}
