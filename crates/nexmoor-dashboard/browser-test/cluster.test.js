// Drives the dashboard on real agents: as a test cluster's page, attached to one agent, and on a ledger.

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
  runSql,
  saveScreenshot,
  startCommand,
  waitForList,
  waitForText,
} from "./harness.js";

/** Starts a 4 x 4 grid with a fast radio. Device 0 is a corner, and the neighbors of device 10 are 6, 9, 11 and 14. */
async function startGrid(context, periodS, editFiles = () => {}) {
  const directory = createDirectory();
  const options = `--nodes 16 --topology grid --cycles 1 --cycle-s ${periodS} --input-window-s 3 --radio wisun_ofdm_1200`;
  runCommand("generate", "ideal", ...options.split(" "), "--out", directory);
  editFiles(directory);
  return startCommand(context, "cluster", "up", directory, "--set", "groundwater.method=direct");
}

const readOpacity = (page) =>
  page.locator("aside").evaluate((panel) => Number(getComputedStyle(panel).opacity));

test("a test cluster", async (context) => {
  const cluster = await startGrid(context, 600);
  const page = await openPage(context, cluster.dashboard_url);
  await waitForText(page, "#stages", "groundwater16 of 16");
  await waitForText(page, "#sentence", "This cycle is finished.");
  await findDevice(page, "15");

  await context.test("counts down by the agents' clocks, which are shifted", async () => {
    const [archive, snapshot] = await Promise.all(
      [`http://${cluster.devices[0].api_address}/v1/archive`, `${cluster.dashboard_url}/api/snapshot`].map(
        fetchJson,
      ),
    );
    assert.ok(Math.abs(snapshot.next_round_in_s - (603 - (archive.mesh_unix_s % 600))) < 2);
  });

  await context.test("keeps the scheduled round's water after the quota has changed", async () => {
    const previousQuota = await page.locator("#quota").textContent();
    const agent = cluster.devices[0].api_address;
    runCommand("set-parameter", "quota_m3=7", "--key", cluster.operator_key, "--agent", agent);
    await waitForText(page, "#note", /hands out nothing. Its quota is 7\sm³/);
    await waitForText(page, "#stages", "groundwater16 of 16");
    const binding = await fetchJson(`http://${cluster.devices[15].api_address}/v1/binding/allocation`);
    const quota = `${Number(binding.parameters.quota_m3.toPrecision(6))} m³`;
    await waitForText(page, "#quota", `${quota} released of ${quota}`);
    await waitForText(page, "#card .water", `Water: ${Number(binding.value.toPrecision(5))} m³`);
    assert.equal(await page.locator("#quota").textContent(), previousQuota);
  });

  await context.test("shows only the new round's stage values after a device is cut off", async () => {
    const previousWater = await page.locator(".water").allTextContents();
    for (const neighbor of [11, 14]) await clickButton(page, `Cut link to ${neighbor}`);
    await page.getByRole("button", { name: "Restore link to 14" }).waitFor();
    await clickButton(page, "Run a round now");
    await waitForList(page, "absent", [15]);
    await waitForText(page, "#round", "extra round");
    await waitForText(page, "#stages", "groundwater15 of 16");
    await waitForText(page, "#card tr", "allocationnot final–");
    assert.deepEqual((await page.locator(".water").allTextContents()).toSorted(), previousWater.toSorted());
    await saveScreenshot(page, "cluster");
    for (const neighbor of [11, 14]) await clickButton(page, `Restore link to ${neighbor}`);
    await waitForText(page, "#stages", "groundwater16 of 16");
  });

  await context.test("completes a click on a button whose card changes while it is pressed", async () => {
    const renderButton = (text) =>
      page.evaluate(async (text) => {
        const { createButton, renderIfChanged } = await import("./dom.js");
        window.container ??= document.body.appendChild(document.createElement("dialog"));
        window.container.showModal();
        renderIfChanged(window.container, text, () => [createButton(text, () => (window.isClicked = true))]);
      }, text);
    await renderButton("Before");
    await page.getByRole("button", { name: "Before" }).hover();
    await page.mouse.down();
    await renderButton("After");
    await page.mouse.up();
    await page.getByRole("button", { name: "After" }).waitFor();
    await page.evaluate(() => window.container.remove());
    assert.equal(await page.evaluate(() => window.isClicked), true);
  });

  for (const [action, key, expected] of [
    ["Kill", "absent", [5]],
    ["Restart", "absent", []],
    ["Corrupt", "excluded", [5]],
  ]) {
    await context.test(`offers a countdown and a round after "${action}"`, async () => {
      await findDevice(page, "5");
      await clickButton(page, action);
      await page.getByRole("button", { name: action, exact: true }).waitFor({ state: "detached" });
      await waitForText(page, "#countdown", /Next scheduled round in \d+ min \d+ s/);
      await clickButton(page, "Run a round now");
      await waitForList(page, key, expected);
    });
  }

  await context.test("says how long a repaired device may stay excluded", async () => {
    await clickButton(page, "Repair");
    await waitForText(page, "#countdown", /up to 10 min 0 s.*Next scheduled round in/);
    await clickButton(page, "Run a round now");
    await waitForList(page, "excluded", []);
  });
});

test("a dashboard that is attached to an agent", async (context) => {
  const cluster = await startGrid(context, 8);
  const agent = cluster.devices[0].api_address;
  const injectFault = (action, ...devices) =>
    devices.forEach((device) => runCommand("cluster", "fault", cluster.dashboard_url, action, device));
  const observer = await startCommand(context, "dashboard", "--agent", agent);
  const page = await openPage(context, observer.dashboard_url);

  await context.test("shows another device's own water", async () => {
    await waitForText(page, "#stages", "groundwater16 of 16");
    await waitForText(page, "#quota", "100.0%");
    const { value } = await (
      await fetch(`http://${cluster.devices[13].api_address}/v1/answers/allocation/wait`, { method: "POST" })
    ).json();
    await findDevice(page, "13");
    await waitForText(page, "#card .water", `Water: ${Number(value.toPrecision(5))} m³`);
    assert.equal(await page.getByRole("button", { name: /Kill|Run a round/ }).count(), 0);
  });

  await context.test("lists a device whose reading was deleted", async () => {
    runCommand("submit", "--agent", cluster.devices[3].api_address, "--delete");
    await waitForList(page, "no_reading", [3]);
  });

  await context.test(
    "says since when it is out of date while its server is suspended, and keeps its cards working",
    async () => {
      observer.sendSignal("SIGSTOP");
      await waitForText(page, "#sentence", /^Out of date since .*\d\d:\d\d.*server does not answer/);
      assert.ok((await readOpacity(page)) < 0.5);
      assert.equal(await page.locator("#card .explanation").isVisible(), false);
      const farm = (await page.locator("#farms button").first().textContent()).trim();
      const lastWater = await page.locator("#card .water").textContent();
      await findDevice(page, "6");
      await waitForText(page, "#card .water", /Water: [\d.]+\sm³$/);
      assert.notEqual(await page.locator("#card .water").textContent(), lastWater);
      await saveScreenshot(page, "out-of-date");
      await page.locator("#farms button").first().click();
      await waitForText(page, "#card h3", farm);
      await clickButton(page, "Close");
      await page.locator("#card").waitFor({ state: "hidden" });
      await waitForText(page, "#sentence", "Out of date");
      await findDevice(page, "13");
      observer.sendSignal("SIGCONT");
      await waitForText(page, "#sentence", /^This cycle/);
    },
  );

  await context.test(
    "says so while its agent is down, and recovers even if it was loaded then",
    async (context) => {
      injectFault("kill", "0");
      await waitForText(page, "#sentence", /^Out of date since .*The agent at [\d.:]+ does not answer\.$/);
      assert.ok((await readOpacity(page)) < 0.5);
      await saveScreenshot(page, "agent-down");
      const latePage = await openPage(
        context,
        (await startCommand(context, "dashboard", "--agent", agent)).dashboard_url,
      );
      await waitForText(latePage, "#sentence", "does not answer. Trying again.");
      injectFault("restart", "0");
      for (const recoveredPage of [page, latePage])
        await waitForText(recoveredPage, "#sentence", "This cycle is finished");
      await waitForText(latePage, "#quota", "released");
      assert.equal(await readOpacity(page), 1);
    },
  );

  await context.test("says that its agent is out of contact, and claims no empty lists", async () => {
    injectFault("kill", "1", "4");
    await waitForText(page, "#sentence", "Device 0 is out of contact");
    for (const key of ["missing", "absent", "partial"]) await waitForText(page, `#list-${key} b`, "unknown");
    await waitForText(page, "#legend", /^Unknown16$/);
    injectFault("restart", "1", "4");
    await waitForList(page, "absent", []);
  });

  await context.test(
    "lists the held-back neighbors of a corrupt device, and marks their values",
    async () => {
      injectFault("corrupt", "10");
      await waitForList(page, "excluded", [10]);
      await waitForList(page, "partial", [6, 9, 11, 14]);
      await clickButton(page, "allocation");
      await waitForText(page, "#legend", "Not final4");
      await saveScreenshot(page, "agent");
    },
  );

  await context.test("agrees with a ledger, whose slider shows earlier cycles", async (context) => {
    const ledger = join(createDirectory(), "ledger.sqlite");
    await startCommand(context, "record", ledger, "--agent", cluster.devices[12].api_address);
    const url = (await startCommand(context, "dashboard", "--ledger", ledger)).dashboard_url;
    const ledgerPage = await openPage(context, url);
    await waitForList(ledgerPage, "partial", [6, 9, 11, 14]);
    await waitForText(ledgerPage, "#farms", await page.locator("#farms").textContent());
    const { history } = await fetchJson(`${observer.dashboard_url}/api/snapshot`);
    await ledgerPage.locator(`#time[min="${history[0].start_s}"]`).press("Home");
    await waitForList(ledgerPage, "excluded", []);
    await saveScreenshot(ledgerPage, "ledger");
  });

  await context.test("clears the lists once a repaired device is readmitted", async () => {
    injectFault("repair", "10");
    for (const key of ["excluded", "partial"]) await waitForList(page, key, []);
  });
});

test("an infeasible minimum names its device in every source, and its cycle is not on time", async (context) => {
  const cluster = await startGrid(context, 6);
  const [agent, ledger] = [cluster.devices[0].api_address, join(createDirectory(), "ledger.sqlite")];
  const clusterPage = await openPage(context, cluster.dashboard_url);
  await waitForText(clusterPage, "#quota", "100.0%");
  const input = ["moisture=0.1", "priority=1", "min_m3=500", "max_m3=600"];
  runCommand("submit", ...input, "--agent", cluster.devices[9].api_address);
  await startCommand(context, "record", ledger, "--agent", agent);
  for (const source of [null, ["--agent", agent], ["--ledger", ledger]]) {
    const page = source
      ? await openPage(context, (await startCommand(context, "dashboard", ...source)).dashboard_url)
      : clusterPage;
    await waitForText(page, "#sentence", /without a full result.*they fit without device 9 \(minimum 500\)/);
    await findDevice(page, "2");
    await waitForText(page, "#card .explanation", /Detail: .*device 9 \(minimum 500\).*What to do/);
    await page.locator("#history div:last-child.failed").waitFor();
    await page.locator("#list-late").click();
    await waitForText(page, "#report-cycles tr:last-child", /no full result0\sm³/);
    await page.keyboard.press("Escape");
    await saveScreenshot(page, "infeasible");
  }
});

test("one head outside its range leaves no head on the page, in every source, and keeps the water", async (context) => {
  const cluster = await startGrid(context, 6, (directory) => {
    const path = join(directory, "recharge.csv");
    const limits = { 0: "min_head_m", 10: "1000" };
    const lines = readFileSync(path, "utf8").trim().split(/\r?\n/);
    writeFileSync(path, lines.map((line, index) => `${line},${limits[index] ?? ""}\n`).join(""));
  });
  const [agent, ledger] = [cluster.devices[0].api_address, join(createDirectory(), "ledger.sqlite")];
  await startCommand(context, "record", ledger, "--agent", agent);
  for (const source of [null, ["--agent", agent], ["--ledger", ledger]]) {
    const { dashboard_url } = source ? await startCommand(context, "dashboard", ...source) : cluster;
    const page = await openPage(context, dashboard_url);
    await waitForText(page, "#sentence", /without a full result.*at row 10, which is below min_head_m, 1000/);
    await waitForText(page, "#stages", /Groundwater\s*0 of 16 final/i);
    await waitForText(page, "#quota", "100.0%");
    await waitForText(page, "#sentence", "The water was released, and the stage groundwater failed.");
    await waitForList(page, "partial", []);
    await findDevice(page, "2");
    await waitForText(page, "#card .explanation", "A head is outside the range");
    await saveScreenshot(page, "out-of-range");
  }
});

test("a device that was paused during the scheduled round shows its water, and others do not claim it", async (context) => {
  const cluster = await startGrid(context, 30);
  const injectFault = (action) => runCommand("cluster", "fault", cluster.dashboard_url, action, "15");
  const [otherPage, ownPage] = await Promise.all(
    [0, 15].map(async (index) => {
      const observer = await startCommand(
        context,
        "dashboard",
        "--agent",
        cluster.devices[index].api_address,
      );
      return openPage(context, observer.dashboard_url);
    }),
  );
  await waitForText(otherPage, "#quota", "100.0%");
  await findDevice(ownPage, "15");
  await findDevice(otherPage, "15");
  injectFault("pause");
  await waitForText(otherPage, "#card .water", /m³, release unknown$/);
  await waitForText(otherPage, "#quota", /Release unknown at \d+ devices?: [\d.]+\sm³ more/);
  await saveScreenshot(otherPage, "absent");
  injectFault("resume");
  const address = `http://${cluster.devices[15].api_address}/v1`;
  const answer = await (await fetch(`${address}/binding/allocation/wait`, { method: "POST" })).json();
  assert.ok(answer.absent.includes(15));
  await waitForText(
    ownPage,
    "#card .water",
    new RegExp(`^Water: ${Number(answer.value.toPrecision(5))}\\sm³$`),
  );
  assert.doesNotMatch(await ownPage.locator("#card").innerText(), /its power|Computing/);
  await fetch(`${address}/answers/allocation/wait?fresh=true`, { method: "POST" });
  await waitForText(ownPage, "#card .badge", "Finished");
  await waitForText(otherPage, "#card", /Took part.*release unknown.*was absent in the round shown/);
});

test("the page reloads when another mesh takes the dashboard's or the agent's port", async (context) => {
  const first = await startCommand(context, "cluster", "up", "--nodes", "3");
  const agent = first.devices[0].api_address;
  const observer = await startCommand(context, "dashboard", "--agent", agent);
  const pages = [
    await openPage(context, first.dashboard_url),
    await openPage(context, observer.dashboard_url),
  ];
  for (const page of pages) await waitForText(page, "#source", "· 3 devices");
  await first.stopCommand();
  // Both meshes have manifest version 1, and the same keys, which follow from the seed.
  const ports = ["--listen", new URL(first.dashboard_url).host, "--base-port", agent.split(":")[1]];
  await startCommand(context, "cluster", "up", "--nodes", "2", ...ports);
  for (const page of pages) await waitForText(page, "#source", "· 2 devices");
});

test("names stay text, and a mesh without coordinates gets a layout", async (context) => {
  const directory = createDirectory();
  const [name, farm] = ["<img src=x onerror=alert(1)>", "</div><script>alert(2)</script> مزرعة"];
  writeFileSync(join(directory, "nodes.csv"), `node_id,farm\nV-1,${farm}\n${name},${farm}\nV-3,北\n`);
  writeFileSync(join(directory, "links.csv"), `node_a,node_b\nV-1,${name}\n${name},V-3\n`);
  const workflow = [
    "[[input]]",
    'name = "level"',
    "minimum = 0",
    "maximum = 1",
    "[[stage]]",
    'name = "mean"',
    'processor = "mean"',
    'field = "level"',
  ];
  writeFileSync(join(directory, "workflow.toml"), workflow.join("\n"));
  const page = await openPage(
    context,
    (await startCommand(context, "cluster", "up", directory)).dashboard_url,
  );
  await findDevice(page, name);
  await waitForText(page, "#card", farm);
  await waitForText(page, "#farms", farm);
  assert.equal(await page.locator("body img, body script").count(), 0);
  await saveScreenshot(page, "names");
});

test("a valve's report", async (context) => {
  const cluster = await startGrid(context, 30);
  const [agent, valveAgent] = [0, 15].map((index) => cluster.devices[index].api_address);
  const url = (await startCommand(context, "dashboard", "--agent", agent)).dashboard_url;
  const page = await openPage(context, url);
  await waitForText(page, "#quota .volumes", /m³ allocated, 0\sm³ delivered, [\d.]+\sm³ unconfirmed/);
  const postJson = async (path, body) => {
    const options = { method: "POST", headers: { "Content-Type": "application/json" } };
    const reply = await fetch(`http://${valveAgent}/v1/${path}`, { ...options, body: JSON.stringify(body) });
    assert.equal(reply.status, 200);
    return reply.json();
  };
  const { cycle } = await postJson("claims?timeout_s=60", { claim_id: "first" });
  await postJson("deliveries", { claim_id: "first", delivered: 0.75, cycle });
  const hasReport = async () =>
    (await fetchJson(`${url}/api/report?from_s=0&before_s=1e11`)).cycles.some(
      ({ water }) => water?.volumes?.delivered === 0.75,
    );
  for (let count = 0; count < 240 && !(await hasReport()); count++) await page.waitForTimeout(250);
  await clickButton(page, "Water by cycle");
  await waitForText(page, "#report-total", /Total delivered: 0\.75\sm³/);
  await waitForText(page, "#report-cycles", "Unconfirmed");
  await saveScreenshot(page, "deliveries");
});

test("a failed link, a device's own problem and the cause of a late cycle", async (context) => {
  const cluster = await startGrid(context, 5);
  const [agent, ledger] = [cluster.devices[0].api_address, join(createDirectory(), "ledger.sqlite")];
  runCommand("cluster", "fault", cluster.dashboard_url, "cut-link", "10", "11");
  const recorder = await startCommand(context, "record", ledger, "--agent", agent);
  const page = await openPage(context, (await startCommand(context, "dashboard", "--ledger", ledger)).dashboard_url);
  await waitForText(page, "#faulty-links", "10 to 11 failed");
  await waitForText(page, "#list-problems b", /^[1-9]/);
  await page.locator("#faulty-links button", { hasText: "11" }).click();
  await waitForText(page, "#device-links", "Link to 10failed");
  await waitForText(page, "#card", "Problem: its input is over 3 periods old.");
  await recorder.stopCommand();

  runSql(ledger, `UPDATE round_steps SET sent_s = 40, path = '["<b>9</b>"]' WHERE kind = 'settled'`);
  await waitForText(page, "#late-causes", /40\.0 s.*Device <b>9<\/b> waited [\d.]+ s until it had the result/);
  await saveScreenshot(page, "health");
});
