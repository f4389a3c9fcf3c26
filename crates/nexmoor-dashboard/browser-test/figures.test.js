// Checks the balances, the lost states and the volumes of gaps. The stored ledger has cycles of 5 s from 09:54:35 UTC, a
// change of the manifest in the fifth, which has no round, and 1.5 m³ of reported water in the ninth.

import assert from "node:assert/strict";
import { copyFileSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import {
  clickButton,
  createDirectory,
  findDevice,
  openPage,
  runCommand,
  runSql,
  saveScreenshot,
  startCommand,
  waitForList,
  waitForText,
} from "./harness.js";

const FIXTURE = new URL("../../nexmoor/tests/fixtures/f040e541/stateful/ledger.sqlite", import.meta.url);
const FIRST_CYCLE = 359914975;

const showTime = (page, time) => page.locator("#date").fill(`2027-01-10T${time}`);

async function listInterval(page, from, before) {
  await clickButton(page, "Water by cycle");
  await page.locator("#report-from").fill(`2027-01-10T${from}`);
  await page.locator("#report-before").fill(`2027-01-10T${before}`);
}

test("a ledger with state and gaps", async (context) => {
  const ledger = join(createDirectory(), "ledger.sqlite");
  copyFileSync(FIXTURE, ledger);
  const updateDevices = (index, assignments, condition = "1") =>
    runSql(ledger, `UPDATE devices SET ${assignments} WHERE cycle = ${FIRST_CYCLE + index} AND ${condition}`);
  const lostState = "state = iif(state = 'settled', 'partial', state), reason = 'state_lost', groundwater = NULL";
  updateDevices(1, `${lostState}, allocation = NULL, balance = NULL`);
  updateDevices(2, lostState);
  updateDevices(3, "balance = '[]'", "farm = 'South'");
  updateDevices(3, "balance = 1234543.89", "farm = 'North'");
  for (const table of ["cycles", "devices", "regions", "certificates"])
    runSql(ledger, `DELETE FROM ${table} WHERE cycle = ${FIRST_CYCLE + 8}`);
  const url = (await startCommand(context, "dashboard", "--ledger", ledger)).dashboard_url;
  const page = await openPage(context, url, { timezoneId: "UTC" });
  const goToTime = async (time) => {
    await page.locator("#legend span").first().waitFor();
    await showTime(page, time);
  };

  await context.test("keeps playing at its speed across a change of the manifest", async () => {
    const reload = page.waitForEvent("load");
    await goToTime("09:54:36");
    await reload;
    await waitForText(page, "#water-round", "09:54:36");
    await page.locator("#speed").selectOption("1");
    const nextReload = page.waitForEvent("load");
    await clickButton(page, "Play");
    await nextReload;
    await page.locator("#legend span").first().waitFor();
    assert.equal(await page.locator("#speed").inputValue(), "1");
    await clickButton(page, "Pause");
  });

  await context.test("shows the reported water of a gap, and no allocation", async () => {
    await goToTime("09:55:16");
    await waitForText(page, "#sentence", "The ledger lacks this cycle");
    await waitForText(page, "#quota", /^1\.5\sm³ delivered, [\d.]+\sm³ unconfirmed$/);
    await page.locator("#history div.no_round").waitFor({ state: "attached" });
    assert.equal(await page.locator("#list-problems, #health").first().evaluate((e) => getComputedStyle(e).opacity), "0.5");
    await listInterval(page, "09:55:15", "09:55:20");
    await waitForText(page, "#report-total", /^1 cycle\. Total released: unknown\.\s+Total allocated: unknown\./);
    const cells = await page.locator("#report-cycles tr:last-child td").allTextContents();
    assert.deepEqual(cells.slice(1, 6), ["no result known", "–", "", "–", "1.5\u00a0m³"]);
    await waitForText(page, "#report-zone", "Times are in UTC");
  });

  await context.test("shows the volumes to bill on a phone", async () => {
    await page.setViewportSize({ width: 390, height: 800 });
    const { x, width } = await page.locator("#report-cycles th:last-child").boundingBox();
    assert.ok(x + width <= 390, `the table ends at ${x + width} px`);
    await page.setViewportSize({ width: 1440, height: 860 });
  });

  await context.test("marks the water of lost reports", async () => {
    await page.route("**/api/report?*", async (route) => {
      const json = await (await route.fetch()).json();
      json.cycles[0].water.volumes.recovered = 0.5;
      await route.fulfill({ json });
    });
    await clickButton(page, "Show");
    await waitForText(page, "#report-total", /\* 0\.5\sm³ of the delivered water come from lost reports/);
    await waitForText(page, "#report-cycles", /1\.5\sm³\s\*/);
    await page.unroute("**/api/report?*");
    await page.keyboard.press("Escape");
  });

  await context.test("a lost balance is a failed cycle", async () => {
    const reload = page.waitForEvent("load");
    await goToTime("09:54:41");
    await reload;
    await waitForText(page, "#status.fault", /ended without a full result\. The state .* is lost/);
    await page.locator("#history div:last-child.failed").waitFor();
    await page.locator("#list-late").click();
    await waitForText(page, "#report-cycles tr", /09:54:40no full result/);
    await page.keyboard.press("Escape");
  });

  await context.test("lost heads hold no valve back", async () => {
    await goToTime("09:54:46");
    await waitForText(page, "#sentence", "The water was released, and the stage groundwater failed");
    await waitForList(page, "partial", []);
    await waitForText(page, "#legend", "No value");
  });

  await context.test("a device without an allotment is finished, and a large balance is exact", async () => {
    await goToTime("09:54:51");
    await waitForText(page, "#stages", "balance8 of 8 final");
    assert.doesNotMatch(await page.locator("#legend").innerText(), /Computing/);
    await findDevice(page, "V-5");
    await waitForText(page, "#card tr", "balancefinalnone");
    await findDevice(page, "V-1");
    await waitForText(page, "#card .balances", /North1,234,544\sm³/);
  });
});

test("a canal that has run out is named, although each farm has water left", async (context) => {
  const directory = createDirectory();
  const [history, nodes] = ["history.jsonl", "nodes.csv"].map((name) => join(directory, name));
  runCommand("generate", "ideal", "--nodes", "8", "--topology", "grid", "--cycles", "3", "--out", directory);
  const [header, ...lines] = readFileSync(nodes, "utf8").trim().split(/\r?\n/);
  const farmIndex = header.split(",").indexOf("farm");
  const editLine = (line, index) => `${line.split(",").with(farmIndex, index < 3 ? "Birch" : "Alder")},Main`;
  writeFileSync(nodes, [`${header},canal`, ...lines.map(editLine)].join("\n"));
  const caps = ["canal,Main,none,1,never", "farm,Birch,none,5000,never", "farm,Alder,none,3000,never"];
  writeFileSync(join(directory, "caps.csv"), ["group_by,group,cap_m3,allotment_m3,resets", ...caps].join("\n"));
  runCommand("simulate", directory, "--threads", "1", "--history", history);
  const page = await openPage(context, (await startCommand(context, "dashboard", directory, history)).dashboard_url);
  await waitForText(page, "#sentence", "Allotments that are used up: canal Main.");
  await waitForText(page, "#balances summary", "Used up1 of 3");
  await waitForText(page, "#farms tr", /^Birch0\sm³used up/);
  await clickButton(page, "Birch");
  await waitForText(page, "#card .balances", /canal Mainused upfarm Birch(4,999|5,000)/);
  await page.locator("#balances summary").click();
  await saveScreenshot(page, "allotments");
});
