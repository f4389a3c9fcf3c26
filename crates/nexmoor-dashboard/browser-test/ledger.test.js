// Drives the dashboard on a stored ledger: ten cycles of 5 s from 08:55:20 UTC, in which the farm North is capped at 7.

import assert from "node:assert/strict";
import { copyFileSync, readFileSync, renameSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import {
  clickButton,
  createDirectory,
  openPage,
  runSql,
  saveScreenshot,
  startCommand,
  waitForText,
} from "./harness.js";

const FIXTURE = new URL("../../nexmoor/tests/fixtures/7fad743/", import.meta.url);
const [MISSING_CYCLE, LATE_CYCLE] = [359879707, 359879709];

test("a ledger that lacks a cycle", async (context) => {
  const ledger = join(createDirectory(), "ledger.sqlite");
  copyFileSync(new URL("ledger.sqlite", FIXTURE), ledger);
  for (const table of ["cycles", "devices", "regions", "certificates"])
    runSql(ledger, `DELETE FROM ${table} WHERE cycle = ${MISSING_CYCLE}`);
  runSql(ledger, `UPDATE cycles SET duration_s = 31 WHERE cycle = ${LATE_CYCLE}`);
  const url = (await startCommand(context, "dashboard", "--ledger", ledger)).dashboard_url;
  const page = await openPage(context, url, { timezoneId: "Asia/Kolkata" });
  await page.locator("#legend span").first().waitFor();

  await context.test("goes to a local time, and shows no figure for the missing cycle", async () => {
    await page.locator("#date").fill("2027-01-08T14:25:32");
    await waitForText(page, "#quota", "19.5 m³ released of 30 m³");
    await page.locator("#time").press("ArrowRight");
    await waitForText(page, "#sentence", "The ledger lacks this cycle");
    assert.doesNotMatch(await page.locator("aside").innerText(), /m³|final/);
    await saveScreenshot(page, "ledger-gap");
    await page.locator("#time").press("ArrowRight");
    await waitForText(page, "#quota", "16.5 m³ released of 18 m³");
  });

  await context.test("lists one farm's water over the day, with the export's total", async () => {
    const expectedTotal = readFileSync(new URL("export_by_farm.csv", FIXTURE), "utf8")
      .trim()
      .split("\n")
      .map((line) => line.split(","))
      .filter(([cycle, , farm]) => farm === "South" && Number(cycle) !== MISSING_CYCLE)
      .reduce((sum, fields) => sum + Number(fields.at(-1)), 0);
    await clickButton(page, "South");
    await clickButton(page, "This farm's water by cycle");
    await waitForText(page, "#report-total", `Total released: ${Number(expectedTotal.toPrecision(8))} m³.`);
    await waitForText(page, "#report-total", /Total delivered: 0\sm³\. Total unconfirmed: [1-9]/);
    await page.locator("#report-from").fill("2027-01-08T14:25:20");
    await page.locator("#report-before").fill("2027-01-08T14:26:10");
    await waitForText(
      page,
      "#report-total",
      /^10 cycles.*unknown for 4\sm³ more.*nothing is known of 1 cycle\./,
    );
    await saveScreenshot(page, "report");
  });

  await context.test("lists the cycles that were not on time, and goes to one", async () => {
    await page.locator("#report-late").check();
    await waitForText(page, "#report-total", "4 of 10 cycles");
    assert.deepEqual(await page.locator("#report-cycles .alert").allTextContents(), [
      "no full result",
      "no full result",
      "no result known",
      "late, took 31.0 s",
    ]);
    await page.locator("#report-cycles button").last().click();
    await waitForText(page, "#water-round", "14:25:46");
  });

  await context.test("says that the file has been moved, and reloads for another one", async () => {
    renameSync(ledger, `${ledger}.old`);
    await waitForText(page, "#sentence", /^Out of date.*No such file/);
    const reload = page.waitForEvent("load");
    copyFileSync(new URL("jacobi/ledger.sqlite", FIXTURE), `${ledger}.new`);
    renameSync(`${ledger}.new`, ledger);
    await reload;
    await waitForText(page, "#sentence", "This cycle is finished");
  });
});
