// Finds a device by its name, or a farm by a part of its name.

import { createElement, formatFarm, getElement } from "./dom.js";

const foldText = (text) => text.normalize("NFKD").replace(/\p{M}/gu, "").toLowerCase();

export function attachSearch(deviceNames, farmNames, onSelect) {
  const input = getElement("search-name");
  const farmTitles = farmNames.map((name) => foldText(formatFarm(name)));
  getElement("farm-names").append(
    ...farmNames.map((name) => createElement("option", { value: formatFarm(name) })),
  );
  input.oninput = () => input.setCustomValidity("");
  getElement("search").onsubmit = (event) => {
    event.preventDefault();
    const text = input.value.trim();
    const query = foldText(text);
    if (query === "") return;
    const node = [deviceNames.indexOf(text), deviceNames.map(foldText).indexOf(query)].find(
      (index) => index >= 0,
    );
    const farm =
      farmNames[farmTitles.indexOf(query)] ?? farmNames.find((_, index) => farmTitles[index].includes(query));
    if (node !== undefined) return onSelect({ node });
    if (farm !== undefined) return onSelect({ farm });
    input.setCustomValidity(`No device or farm is named ${text}.`);
    input.reportValidity();
  };
}
