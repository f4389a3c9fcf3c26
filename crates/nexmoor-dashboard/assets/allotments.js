// The balances of the groups with an allotment. A balance is what the group had left before the round shown.

import { createElement, createTableRow, formatCount, formatQuantity, getElement, renderIfChanged } from "./dom.js";

export class Allotments {
  #nodeSets;

  constructor(mesh) {
    this.mesh = mesh;
    this.#nodeSets = mesh.allotments.map(({ nodes }) => new Set(nodes));
  }

  /** Returns the groups that include any of `nodes`, the lowest balance first. */
  listGroups(snapshot, nodes) {
    const groups = this.mesh.allotments.map(({ name, stage_index }, index) => ({
      name,
      unit: this.mesh.stages[stage_index].unit,
      balance: snapshot.balances[index] ?? null,
      memberCount: nodes.filter((node) => this.#nodeSets[index].has(node)).length,
    }));
    return groups
      .filter(({ memberCount }) => memberCount > 0)
      .sort((first, second) => (first.balance ?? Infinity) - (second.balance ?? Infinity) || 0);
  }

  /** Returns the group with the lowest balance among those that limit all of `nodes` that have any allotment. */
  findLimitingGroup(snapshot, nodes) {
    const limitedNodes = nodes.filter((node) => this.#nodeSets.some((nodeSet) => nodeSet.has(node)));
    return this.listGroups(snapshot, limitedNodes).find(({ memberCount }) => memberCount === limitedNodes.length);
  }

  renderSnapshot(snapshot) {
    getElement("allotments").hidden = this.mesh.allotments.length === 0;
    renderIfChanged(getElement("balances"), snapshot.balances, () => {
      const groups = this.listGroups(snapshot, [...this.mesh.devices.keys()]);
      const exhaustedCount = groups.filter(({ balance }) => balance === 0).length;
      const isKnown = groups.some(({ balance }) => balance !== null);
      const count = isKnown ? `${formatCount(exhaustedCount)} of ${formatCount(groups.length)}` : "unknown";
      return [createElement("summary", {}, "Used up", createElement("b", {}, count)), createBalanceTable(groups)];
    });
  }
}

export const createBalance = ({ name, balance, unit }) =>
  createElement(
    "span",
    { className: balance === 0 ? "alert" : "", title: name },
    balance === 0 ? "used up" : formatQuantity(balance, unit, 6),
  );

/** Returns null if `groups` is empty. */
export const createBalanceTable = (groups) =>
  groups.length === 0
    ? null
    : createElement(
        "table",
        { className: "balances" },
        createTableRow(["Allotment", "Left before this round"], "th"),
        ...groups.map((group) => createTableRow([createElement("bdi", {}, group.name), createBalance(group)])),
      );
