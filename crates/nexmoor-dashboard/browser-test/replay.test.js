// Drives the dashboard on the history of a simulation.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import {
  clickButton,
  createDirectory,
  fetchJson,
  findDevice,
  openPage,
  runCommand,
  saveScreenshot,
  startCommand,
  waitForList,
  waitForText,
} from "./harness.js";

// Set it to 4000 to measure the frame times of a full fleet.
const REPLAY_DEVICE_COUNT = process.env.REPLAY_DEVICE_COUNT ?? "200";

const readMapImage = (page) => page.locator("#map").evaluate((canvas) => canvas.toDataURL());
const waitForNewMapImage = (page, image) =>
  page.waitForFunction((old) => document.getElementById("map").toDataURL() !== old, image);

/** Zooms on every animation frame, and returns the median and the longest time between two frames. */
const measureFrameTimes = (page) =>
  page.locator("#map").evaluate(async (canvas) => {
    const times = [];
    for (let frame = 0; frame < 120; frame++) {
      canvas.dispatchEvent(
        new WheelEvent("wheel", { deltaY: frame < 60 ? -4 : 4, clientX: 500, clientY: 400 }),
      );
      times.push(await new Promise(requestAnimationFrame));
    }
    const intervals = times
      .slice(1)
      .map((time, index) => time - times[index])
      .sort((first, second) => first - second);
    return [intervals[intervals.length >> 1], intervals.at(-1)].map((interval) => interval.toFixed(1));
  });

const generateScenario = (directory, kind, deviceCount, cycleCount, ...options) =>
  runCommand(
    "generate",
    kind,
    "--nodes",
    deviceCount,
    "--cycles",
    cycleCount,
    "--cycle-s",
    "120",
    "--out",
    directory,
    ...options,
  );

/** Simulates the scenario in `directory`, and returns the URL of its replay. */
async function startReplay(context, directory) {
  const history = join(directory, "history.jsonl");
  runCommand("simulate", directory, "--threads", "1", "--history", history);
  return (await startCommand(context, "dashboard", directory, history)).dashboard_url;
}

test("a replay", async (context) => {
  const directory = createDirectory();
  generateScenario(directory, "valley", REPLAY_DEVICE_COUNT, "2");
  const url = await startReplay(context, directory);
  const page = await openPage(context, url);

  await context.test(
    "shows the cycle, the water and the on-time history in an operator's words",
    async () => {
      await waitForText(page, "#sentence", /^This cycle is finished, with \d+ of \d+ devices to check/);
      await waitForText(page, "#quota", /m³ released of .*m³\d\d\.\d%/);
      await waitForText(page, "#on-time", /\d of 2 within 30 s/);
      assert.doesNotMatch(await page.locator("body").innerText(), /label|robust|round \d|partial/i);
      await saveScreenshot(page, "replay");
      context.diagnostic(
        `median and longest frame time while zooming, in ms: ${await measureFrameTimes(page)}`,
      );
    },
  );

  await context.test("scrolls a selected device's card into view, and explains its state", async () => {
    await page.locator("#list-weak summary").click();
    await page.locator("#list-partial summary").click();
    await page.locator("#list-partial button").first().click();
    await waitForText(
      page,
      "#card",
      /A neighbor sends corrupt data.*Excluded neighbors: .*What to do: Repair/,
    );
    await waitForText(page, "#card .water", "not released");
    assert.doesNotMatch(await page.locator("#quota").textContent(), /unknown/);
    // The selected device is now at the center of the map, where a click finds it again.
    const heading = await page.locator("#card h3").textContent();
    await clickButton(page, "Close");
    await page.locator("#card").waitFor({ state: "hidden" });
    assert.ok(
      (await page.locator("aside").evaluate((panel) => (panel.scrollTo(0, 1e6), panel.scrollTop))) > 100,
    );
    await page.locator("#map").click();
    await waitForText(page, "#card h3", heading);
    const [cardBox, panelBox] = await Promise.all(
      ["#card h3", "aside"].map((selector) => page.locator(selector).boundingBox()),
    );
    assert.ok(cardBox.y >= panelBox.y && cardBox.y < panelBox.y + 50);
  });

  await context.test("reaches the slider in three Tabs with long lists open", async () => {
    await page.locator("h1").click();
    for (const key of ["Tab", "Tab", "Tab", "Home"]) await page.keyboard.press(key);
    await waitForText(page, "#sentence", "readings are collected for another 20 s");
    // The round that confirmed the boots precedes the corrupt firmware.
    await waitForList(page, "excluded", []);
    await page.locator("#speed").selectOption("64");
    await clickButton(page, "Play");
    await waitForText(page, "#on-time", "of 2");
    await waitForText(page, "#play", "Play");
    for (const key of ["weak", "partial"]) await page.locator(`#list-${key} summary`).click();
  });

  await context.test("colors by value, with units and the true extremes", async () => {
    await clickButton(page, "Fit");
    for (const layer of ["moisture", "groundwater", "allocation"]) {
      const image = await readMapImage(page);
      await clickButton(page, layer);
      await waitForText(page, "#legend b", layer);
      await waitForNewMapImage(page, image);
    }
    const values = (await fetchJson(`${url}/api/snapshot`)).stages[1].values.filter(
      (value) => value !== null,
    );
    const [minimum, , maximum] = await page.locator("#scale span").allTextContents();
    assert.deepEqual(
      [minimum, maximum],
      [Math.min, Math.max].map((select) => `${Number(select(...values).toPrecision(4))}\u00a0m³`),
    );
    await saveScreenshot(page, "replay-allocation");
  });

  await context.test("finds a farm by a part of its name, and adds up its water", async () => {
    const [{ devices }, { stages }] = await Promise.all(
      ["mesh", "snapshot"].map((path) => fetchJson(`${url}/api/${path}`)),
    );
    const farm = devices[0].group;
    const water = stages[1].values.reduce(
      (sum, value, node) => sum + (devices[node].group === farm ? value : 0),
      0,
    );
    await page.locator("#search-name").fill(farm.slice(1).toUpperCase());
    await page.keyboard.press("Enter");
    await waitForText(page, "#card h3", farm);
    await waitForText(
      page,
      "#card .water",
      `${water.toLocaleString("en", { maximumSignificantDigits: 5 })} m³`,
    );
    await saveScreenshot(page, "replay-farm");
  });

  await context.test("zooms with a pinch, and has a slider as wide as a phone", async (context) => {
    const phone = await openPage(context, url, {
      viewport: { width: 390, height: 780 },
      hasTouch: true,
      isMobile: true,
    });
    await waitForText(phone, "#sentence", "finished");
    const sliderBox = await phone.locator("#time").boundingBox();
    assert.ok(sliderBox.width > 340 && sliderBox.height >= 44 && sliderBox.y + sliderBox.height <= 780);
    await saveScreenshot(phone, "phone");
    // The map names devices only when they are far apart.
    await phone.evaluate(() => {
      window.drawnTexts = [];
      CanvasRenderingContext2D.prototype.strokeText = (text) => window.drawnTexts.push(text);
    });
    const session = await phone.context().newCDPSession(phone);
    const sendTouches = (type, offsets) =>
      session.send("Input.dispatchTouchEvent", {
        type,
        touchPoints: offsets.map((offset, id) => ({ x: 195 + offset, y: 380, id })),
      });
    await sendTouches("touchStart", [-8, 8]);
    assert.deepEqual(await phone.evaluate(() => window.drawnTexts.filter((text) => /^\d+$/.test(text))), []);
    for (let offset = 10; offset <= 180; offset += 10) await sendTouches("touchMove", [-offset, offset]);
    await sendTouches("touchEnd", []);
    await phone.waitForFunction(() => window.drawnTexts.some((text) => /^\d+$/.test(text)));
  });

  await context.test("refuses the history of another scenario", () => {
    const otherDirectory = createDirectory();
    generateScenario(otherDirectory, "valley", REPLAY_DEVICE_COUNT, "2", "--seed", "77");
    assert.throws(
      () => runCommand("dashboard", otherDirectory, join(directory, "history.jsonl")),
      /the history is not of this scenario/,
    );
  });
});

test("a device without a valid reading and a stale sensor are listed with the cause", async (context) => {
  const directory = createDirectory();
  generateScenario(directory, "ideal", "12", "5");
  const path = join(directory, "readings.csv");
  const [header, ...lines] = readFileSync(path, "utf8").trim().split("\n");
  const readField = (line, name) => line.split(",")[header.split(",").indexOf(name)];
  const isKept = (line) =>
    readField(line, "node_id") !== "3" &&
    (readField(line, "node_id") !== "5" || readField(line, "cycle") === "0");
  writeFileSync(path, [header, ...lines.filter(isKept)].join("\n"));
  const page = await openPage(context, await startReplay(context, directory));
  await waitForList(page, "no_reading", [3]);
  await waitForList(page, "stale", [5]);
  assert.deepEqual(await page.locator("#farms .alert").allTextContents(), ["1", "1"]);
  await findDevice(page, "3");
  await waitForText(page, "#card", /No valid reading.*has had no valid reading.*Check the sensor/);
  await findDevice(page, "5");
  await waitForText(page, "#card", /Its reading is stale.*Reading, 8 min/);
});
