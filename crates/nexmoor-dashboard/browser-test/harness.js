// Starts `nexmoor` commands and opens their dashboards.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { chromium } from "playwright-core";

const { CHROMIUM, NEXMOOR, SCREENSHOT_DIRECTORY } = process.env;

export const runCommand = (...args) => execFileSync(NEXMOOR, args, { encoding: "utf8", stdio: "pipe" });

/** Node.js 20 has no SQLite, and Python's standard library has. */
export const runSql = (path, statement) =>
  execFileSync("python3", [
    "-c",
    "import sqlite3, sys; sqlite3.connect(sys.argv[1]).executescript(sys.argv[2])",
    path,
    statement,
  ]);

/** It is removed when the process exits, since a recorder that still runs would create its file again. */
export function createDirectory() {
  const directory = mkdtempSync(join(tmpdir(), "nexmoor-browser-test-"));
  process.on("exit", () => rmSync(directory, { recursive: true }));
  return directory;
}

/** Starts a command that runs until the test ends, and returns its first JSON document and functions to signal it. */
export async function startCommand(context, ...args) {
  const child = spawn(NEXMOOR, ["--json", ...args], { stdio: ["ignore", "pipe", "inherit"] });
  const exit = once(child, "exit");
  const stopCommand = () => (child.kill("SIGCONT"), child.kill("SIGINT"), exit);
  context.after(stopCommand);
  const [line] = await once(createInterface(child.stdout), "line");
  return { ...JSON.parse(line), stopCommand, sendSignal: (signal) => child.kill(signal) };
}

/** Opens `url`. The test fails on a script error, or on a request to any other origin. */
export async function openPage(context, url, options = {}) {
  const browser = await chromium.launch({ executablePath: CHROMIUM });
  const page = await browser.newPage({ viewport: { width: 1440, height: 860 }, ...options });
  const failures = [];
  context.after(async () => {
    await browser.close();
    assert.deepEqual(failures, []);
  });
  page.setDefaultTimeout(60_000);
  page.on("pageerror", (error) => failures.push(error.message));
  page.on("request", (request) => request.url().startsWith(url) || failures.push(request.url()));
  await page.goto(url);
  return page;
}

export const waitForText = (page, selector, text) =>
  page.locator(selector).filter({ hasText: text }).first().waitFor();
export const clickButton = (page, name) => page.getByRole("button", { name, exact: true }).click();

export async function saveScreenshot(page, name) {
  // A large map is redrawn at full resolution shortly after its view has changed.
  await page.waitForTimeout(300);
  await page.screenshot({ path: join(SCREENSHOT_DIRECTORY, `${name}.png`) });
}

export async function findDevice(page, name) {
  await page.locator("#legend span").first().waitFor();
  await page.locator("#search-name").fill(name);
  await page.keyboard.press("Enter");
  await page.locator("#card h3 bdi").getByText(name, { exact: true }).waitFor();
}

export const fetchJson = async (url) => (await fetch(url)).json();

/** Waits until the panel's list `key` holds exactly the devices `names`. */
export const waitForList = (page, key, names) =>
  page.waitForFunction(
    ([key, expected]) =>
      document.querySelector(`#list-${key} b`)?.textContent === String(expected.length) &&
      String([...document.querySelectorAll(`#list-${key} button`)].map((button) => button.textContent)) ===
        String(expected),
    [key, names],
  );
