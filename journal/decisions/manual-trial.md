# A trial with only the manual

The question was whether the manual alone gets an engineer from spreadsheets to a bill. A model tester, who had not read the source or the journal, used README.md, the changelog, the guides, the reference and `--help` of commit 3764ad8d.

## Method

The tester wrote the CSV files of 12 devices in three farms, and ran real agents on loopback in a network namespace, with a period of 20 s. It then did the following:

1. Planned and started the mesh, set the quota, and submitted readings.
2. Claimed and reported water with curl, with the commands and with Python.
3. Added allotments to the running mesh, and changed one with `set-parameter`.
4. Recorded a ledger, exported a monthly bill, and verified it.
5. Killed one agent, and looked for it with `status`, `status --device`, `explain` and the recorder's metrics. It started the dashboard, but did not open it in a browser.
6. Built the tutorial's reducer and processor in a new crate, and ran them on 12 agents.

It also made ordinary mistakes on purpose, such as a wrong name, port or directory. Every task succeeded, and `verify` accepted the ledger.

## What blocked or misled

| finding | cause | change |
| --- | --- | --- |
| The tutorial's `lib.rs` needs `spectrum.rs`, which the page does not list. Three listings name no file. | missing step | The page names each file, and says what to copy or leave out. |
| `simulate` on the tutorial's workflow: "scenario.json: No such file". | missing step, bare error | The page and the error name the two further files. |
| `plan` with nodes.csv and links.csv: "aquifer.mtx: No such file". No page said how to run without a groundwater model. | the same | The error names the setting that reads the file. The guide lists the four files, and how to drop the stage. |
| `plan`, `agent` and `record` of the stock command: "unknown processor". | The tutorial named only `plan` and `agent`. | The error and the page name the program to run. |
| A second plan without the first one's `--set` changes the period back to 300 s. | `--set` lasts for one plan, and `[overrides]` was described only on the Python page. | The guide puts trial settings in workflow.toml, and the reference describes `[overrides]`. |
| The first claim was granted 0, while `answer` showed a share. | The binding round had run before the readings. | The deployment guide says so. |
| A report with a mistyped `claim_id` was accepted and billed. | It counts as water without a claim, by design. | The API page and the new valve client guide show how to notice it. |
| No page showed a client's whole cycle. | | [Writing a valve client](../../docs/guides/valve-client.md) |
| The guide's export, for the running month, said that 94,244 cycles were lacking, and exited with 3. | Cycles in the future count as not recorded. | `export` names that cause. The exit code stays, since that bill is incomplete. |
| No page said how the office reaches an API that listens on loopback. | missing step | The monitoring guide lists three ways. |
| "no parameter named quota", "Connection refused", "device.key: No such file" and a used API port named no remedy. | bare errors | Each names the valid names, the option or the expected directory. |
| `plan` said to start the added devices when there were none, and printed "sweep", which the manual calls a phase. | | corrected |

## Still open

- Agents that had run for 15 s before `nexmoor start` logged `log_stalled` for 4 s after it. The submitter's wait counted the time before the start. It now begins only once the device knows the log id. That change has no test, and the trial was not repeated.
- For the cycle of a manifest switch, `explain` printed a duration of 0.6 s beside a critical path of 4.5 s that ended without a result. The path was probably that of the first round under the new manifest.

## Readability

The hardest passages were paragraphs that chained four to eight exceptions, each with a pronoun for its subject. They became tables of case, effect and remedy, which are longer and keep the same facts.
The changelog's upgrade steps were in eleven sections, some of whose steps had to precede the first. They are now one list in the order of execution.

## A second tester

After these corrections, another model tester with only the manual deployed 12 agents, wrote a valve client and a `Reducer`, and ran both. The export matched its clients' logs, and no sentence blocked it. It did not try the iterative trait, Python or systemd.
Six passages slowed it or were wrong, five of them in the tutorial, and are corrected. The largest was that a `workflow.toml` with one stage replaces the whole built-in workflow, which only the reference said.
