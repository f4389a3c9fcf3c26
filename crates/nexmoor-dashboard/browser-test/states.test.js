// Checks on the page the states that the agents or the export must not contradict.

import assert from "node:assert/strict";
import { copyFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import {
  createDirectory,
  findDevice,
  openPage,
  runCommand,
  saveScreenshot,
  startCommand,
  waitForList,
  waitForText,
} from "./harness.js";

const startCluster = (context, ...settings) =>
  startCommand(context, "cluster", "up", "--nodes", "8", ...settings.map((setting) => `--set=${setting}`));

test("a ledger has no figure before its first cycle", async (context) => {
  const ledger = join(createDirectory(), "ledger.sqlite");
  copyFileSync(new URL("../../nexmoor/tests/fixtures/7fad743/ledger.sqlite", import.meta.url), ledger);
  const url = (await startCommand(context, "dashboard", "--ledger", ledger)).dashboard_url;
  const page = await openPage(context, url, { timezoneId: "UTC" });
  await page.locator("#legend span").first().waitFor();
  await page.locator("#date").fill("2027-01-08T08:55:32");
  await waitForText(page, "#quota", "19.5 m³ released");
  await waitForText(page, "#water", "not what a valve did");
  await page.locator("#date").fill("2027-01-08T07:00:01");
  await waitForText(page, "#quota", "No figure");
  assert.doesNotMatch(await page.locator("#sentence").textContent(), /is finished/);
  await page.locator("#list-late").click();
  await page.locator("#report-before").fill("2027-01-08T08:56:10");
  await waitForText(page, "#report-total", /^\d+ of 1\d cycles/);
});

test("a failed extra round holds no device back", async (context) => {
  // Cycles follow the wall clock, and the next scheduled round would take the input before an extra one does.
  const cluster = await startCluster(context, "period=240h");
  const page = await openPage(context, cluster.dashboard_url);
  await waitForText(page, "#stages", "groundwater8 of 8");
  await waitForText(page, "#quota", "100.0%");
  const input = ["moisture=0.1", "priority=1", "min_m3=500", "max_m3=600"];
  runCommand("submit", ...input, "--agent", cluster.devices[3].api_address);
  await waitForText(page, "#note", "device 3");
  await waitForList(page, "partial", []);
  await findDevice(page, "2");
  await waitForText(page, "#card", "keeps the water of the scheduled round");
  await saveScreenshot(page, "failed-extra-round");
});

test("short cycles show the stale sensors of the agents, and a lost quorum", async (context) => {
  const cluster = await startCluster(context, "period=6s", "input_window=1s");
  const page = await openPage(context, cluster.dashboard_url);
  await waitForList(page, "stale", [0, 1, 2, 3, 4, 5, 6, 7]);
  const input = ["moisture=0.1", "priority=1", "min_m3=0", "max_m3=6"];
  runCommand("submit", ...input, "--agent", cluster.devices[3].api_address);
  await waitForList(page, "stale", [0, 1, 2, 4, 5, 6, 7]);
  await waitForList(page, "stale", [0, 1, 2, 3, 4, 5, 6, 7]);
  for (const device of "0123") runCommand("cluster", "fault", cluster.dashboard_url, "kill", device);
  await waitForText(page, "#sentence", "two thirds of the devices");
  await saveScreenshot(page, "lost-quorum");
});

test("the start of a replay gives no advice", async (context) => {
  const directory = createDirectory();
  const history = join(directory, "history.jsonl");
  runCommand("generate", "ideal", "--nodes", "12", "--cycles", "1", "--out", directory);
  runCommand("simulate", directory, "--threads", "1", "--history", history);
  const page = await openPage(context, (await startCommand(context, "dashboard", directory, history)).dashboard_url);
  await findDevice(page, "3");
  await page.locator("#time").press("Home");
  await waitForText(page, "#card", "has not started");
  assert.doesNotMatch(await page.locator("#card").innerText(), /sensor|Submit/);
});
