// The time slider of a replay or a ledger.

import { formatInputTime, formatTime, getElement, parseInputTime } from "./dom.js";

/** Returns the time that the page showed before it reloaded itself, or null. */
export function takeSavedTime() {
  const text = sessionStorage.getItem("time_s");
  sessionStorage.removeItem("time_s");
  return JSON.parse(text);
}

export class Clock {
  #slider = getElement("time");
  #playedAtMs = null;

  /** `timeS` is the time shown, or null for the latest. */
  constructor(mesh, timeS, onChange) {
    Object.assign(this, { mesh, timeS, onChange });
    this.#slider.step = mesh.is_replay ? "any" : mesh.period_s;
    this.#slider.oninput = () => this.setTime(this.#slider.valueAsNumber);
    const date = getElement("date");
    date.hidden = mesh.is_replay;
    getElement("time-text").hidden = !mesh.is_replay;
    date.onchange = () => date.value && this.setTime(Math.max(parseInputTime(date), 0));
    const playback = JSON.parse(sessionStorage.getItem("playback"));
    sessionStorage.removeItem("playback");
    if (playback) getElement("speed").value = playback.speed;
    this.#setPlaying(playback?.isPlaying ?? false);
    getElement("play").onclick = () => {
      if (this.timeS === null) this.setTime(Number(this.#slider.min));
      this.#setPlaying(this.#playedAtMs === null);
    };
  }

  setTime(timeS) {
    const isAtEnd = timeS > Number(this.#slider.max) - (this.mesh.is_replay ? 1e-6 : this.mesh.period_s);
    this.timeS = isAtEnd ? null : timeS;
    this.onChange();
  }

  #setPlaying(isPlaying) {
    this.#playedAtMs = isPlaying ? performance.now() : null;
    getElement("play").textContent = isPlaying ? "Pause" : "Play";
  }

  /** At speed 1, a replay runs in real time, and a ledger at one cycle a second. */
  advancePlayback() {
    if (this.#playedAtMs === null) return;
    // The slider has no limits before the first snapshot.
    if (this.#slider.max === "") return this.#setPlaying(true);
    const speed = Number(getElement("speed").value) * (this.mesh.is_replay ? 1 : this.mesh.period_s);
    if (this.timeS !== null)
      this.setTime(this.timeS + ((performance.now() - this.#playedAtMs) / 1000) * speed);
    this.#setPlaying(this.timeS !== null);
  }

  /** Keeps the playback and the time shown across a reload, and moves the time to `firstTimeS` if it is earlier. */
  saveTime(firstTimeS) {
    const playback = { isPlaying: this.#playedAtMs !== null, speed: getElement("speed").value };
    sessionStorage.setItem("playback", JSON.stringify(playback));
    sessionStorage.setItem("time_s", JSON.stringify(this.timeS === null ? null : Math.max(this.timeS, firstTimeS)));
  }

  renderSnapshot({ interval_s, time_s }) {
    getElement("replay").hidden = interval_s === null;
    if (interval_s === null) return;
    const [[min, max], text] = [interval_s, formatTime(time_s, this.mesh.is_replay)];
    Object.assign(this.#slider, { min, max, value: this.timeS ?? max, ariaValueText: text });
    getElement("time-text").textContent = text;
    if (document.activeElement !== getElement("date")) getElement("date").value = formatInputTime(time_s);
  }
}
