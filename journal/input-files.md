# Reading the operator's files, and issuing keys

## Problem

The planner's input comes from spreadsheets. A file that is misread gives a mesh that computes the wrong thing with a certificate on it, so
the rule is: the clean file's result, or an error with the file, the line and the cause.

## Decisions

| question | choice | rejected, and why |
| --- | --- | --- |
| delimiter and header row | try 4 delimiters on the first 20 rows, and take the row that has the required column names | counting delimiters: a title row or decimal commas outnumber the real one |
| encoding | one library call: UTF-8, or what a byte order mark names | guessing a legacy code page: it garbles names silently |
| `1,234` and `1.234` | decided by the unambiguous numbers of the same file, else refused | deciding by the delimiter alone: `1.234` in a file with decimal commas would be off by 1,000 |
| a row with more cells than the header | refused | ignoring the rest: an unquoted decimal comma shifts `loss` into `delay_ms` |
| a link in both directions with different values | refused, naming both lines | averaging: the duplicate may be a mistyped device |
| `20%` | refused, with the fraction to write | converting: the same column may hold a bare `20` |
| a symmetric Matrix Market file that lists both triangles | refused | summing, as for other duplicates, doubles every coupling |
| errors of a processor | mapped back to the key's line, the `--set` option or the matrix file | |

Line numbers need care: the CSV library reports a record's position from before the blank lines that it skipped.

## Measurements

A 40-device scenario was saved again in 182 ways (nodes.csv 46, links.csv 42, recharge.csv 42, workflow.toml 29, aquifer.mtx 23). Each variant
was planned with the same operator key, and the manifests were compared byte for byte.

| outcome of the first version | count |
| --- | --- |
| the clean file's manifest | 108 |
| refused with file and cause: `n/a`, units in cells, a total row, a damaged banner and the like | 67 |
| another manifest, after an optional value or column was removed on purpose | 6 |
| another manifest, wrongly | 1 |

The wrong one was an empty workflow.toml, which gave a mesh with no stages. A file without entries now modifies the built-in workflow, which
also makes a one-line file that sets `radio_profile` do what it appears to. Three refusals were needless: data frames export the integer name
`17` as `17.0`, which is now accepted. A total row in nodes.csv is still reported as a disconnected device named `Total`, with its line.

## Keys

Planning again must keep the keys of unchanged devices. Reading them back from the device directories fails as soon as an operator moves a
directory onto its device, and a second key store is one more secret to back up. So a device's keys derive from the operator's secret, its name
and the manifest version that issued them; the planner finds that version by comparing public keys. Consequences:

- `operator.key` and `manifest.bin` are the whole state, and an interrupted plan is repaired by running it again.
- A replaced device, or a retired name that returns, gets new keys, because the version differs.
- Whoever has the operator key can compute device keys. They could already sign a manifest with keys of their own.
  That argument ended once the operator key could be rotated; see [keys.md](keys.md).
- The search costs one key generation per version before the issuing one, for each device that was added late.
