# Reading the operator's files, and issuing keys

## Problem

The planner's input comes from spreadsheets. A file that is misread gives a mesh that computes the wrong thing with a certificate on it, so
the rule is: the clean file's result, or an error with the file, the line and the cause.

The first reader looked cells up by a normalized heading, and took an unknown heading for a further column. It passed a test with 182
variants of a generated scenario, and still broke the rule on a 30-device pilot. `Capacity (m³)` was not `capacity_m3`, so a 6 m³ valve got
a whole 45 m³ quota. `Packet loss`, `Latency (ms)` and `Latitude` were dropped too, and `Loss (%)` lost its `%`, so 0.5% became 50%. The wrong
assumption was that a missing optional column is harmless: it cannot be told from a misspelled one.

## Columns

A reader now declares its columns. The table therefore knows which headings nobody claimed and which defaults applied, and lists both on
every run. A column is required, optional, or a limit: optional, but refused if it is absent while an unclaimed heading resembles it.

| question | choice | rejected, and why |
| --- | --- | --- |
| other spellings | Unicode NFKC, no separators, a table of units and a short list of synonyms; the standard heading wins | reading the closest heading: `Capacity (m³/h)` is one letter from a different quantity |
| what resembles a limit | a prefix, a containing word, `max` or `limit`, or an edit similarity of 0.65, which is 0.5 with a fitting unit. `capacidad` and `Kapazität (m³)` are refused, `Capital` and `City` are not | every heading in m³: `Annual use (m3)` is an ordinary further column |
| a heading without a unit | assumed for delays and positions, which change no answer; refused for limits and readings | |
| `20%` | converted, by shifting the decimal exponent, so the manifest equals that of `0.2` byte for byte | refusing, as at first, because a bare `20` might be beside it: the range check catches that one |
| `#N/A` | an empty cell, except in a limit, where it may be a failed lookup | |
| latitude and longitude | orthographic projection around the median, rounded to whole degrees | the mean as origin: each added device would move every position, so no chunk of the device list could be reused |
| a `Total` row | ignored only if it cannot be data; in nodes.csv, only if no link names it | the label alone: a farm may be called `Total Ranch` |
| delimiter and header row | try 4 delimiters on the first 20 rows, and take the row that matches the most columns | counting delimiters: a title row or decimal commas outnumber the real one |
| encoding | one library call: a byte order mark, else `--encoding`, else UTF-8 | guessing a legacy code page: it garbles names silently |
| `1,234` and `1.234` | decided by the unambiguous numbers of the same file, else refused | deciding by the delimiter alone: `1.234` in a file with decimal commas would be off by 1,000 |
| a row with more cells than the header | refused | ignoring the rest: an unquoted decimal comma shifts `loss` into `delay_ms` |
| a symmetric Matrix Market file that lists both triangles | refused | summing, as for other duplicates, doubles every coupling |

Allowing units in cells at first made a comment such as `3,5 inch valve` evidence of decimal commas, so only known units count. The CSV
library needs care twice: it reports a record's position from before the blank lines that it skipped, and it takes an unclosed quote as
one cell that holds the rest of the file, with no error.

## Links

**Two directions.** They were refused, as the second row might be a mistyped device. But surveys measure both. A delivery needs a frame and its
acknowledgment, so the merged loss keeps (1 - a)(1 - b). The arithmetic mean would rate a one-way link (0 and 1) as 50%, and the maximum
would rate 0.1 and 0.6 at 6.25 transmissions instead of 2.8.

**More than 16 neighbors.** Only the last of these was built. The others have counterexamples, of which the tests keep the farms and the tower.

| rule | counterexample |
| --- | --- |
| the 16 best links of each device | two dense farms lose every link between them |
| a minimum spanning tree, then the best | one link joins the farms; a tower with the best links is full before the devices that reach only the tower get theirs |
| three edge-disjoint spanning forests, each with the degree limit raised in steps of 4, then the best | none found; the problem is NP-hard, so the result is checked for connectivity |

**Link-local addresses.** A zone means something only on its own host. Resolving a neighbor's zone fails when interface names differ, so an
agent sends through the interface that it is bound to. A socket holds the interface's index, which changes when a radio daemon re-creates
its device. Without binding again after a failed send, the test with two network namespaces times out after 60 s; with it, it takes 0.6 s.
A link between IPv4 and IPv6 is refused, not warned about: even on dual-stack hosts, the source address would not identify the sender.

## Limits

The one limit of 1 GiB could not be met. Each row had its own allocations, a parsed TOML document takes up to 800 times its size, and
finding the line of each key was quadratic. Cells now share one string, and the limits follow from the worst content found. Release builds
under a 4 GiB address space limit, on a busy machine:

| input | before | now |
| --- | --- | --- |
| 160 MB of links, in two columns | 14 s, 2.4 GB | refused in 0.2 s, 134 MB |
| a header of 200 MB | abort after 7 s | refused in 0.2 s, 134 MB |
| 50 MB of TOML | abort after 4 s | refused at once, 10 MB |
| many TOML keys | 200,000: over 45 s | 110,000, which is 1 MiB: 0.3 s |
| 1 MiB of nested TOML tables | | 1.1 s, 871 MB |
| 400,000 devices | over 40 s | refused in 0.1 s |
| 50,000 devices in a grid | | 20 to 29 s, 186 MB |
| 50,000 devices with about 150 surveyed neighbors each | refused | 45 s, 781 MB |
| 50,000 devices with 250,000 random links | | over 200 s |

The last is unsolved. The time goes to shortest-path searches, which stay local only in a geometric graph, as a radio mesh is.

## Variants

The pilot's seven files were saved again in 302 ways. Each variant was planned with the same operator key, or simulated with the same seed,
and the manifests or histories were compared byte for byte.

| outcome | first run | final |
| --- | --- | --- |
| the clean file's result | 174 | 181 |
| refused with file and cause: an unknown device, `#DIV/0!`, full-width digits, invalid JSON and the like | 99 | 96 |
| another result, after a value was changed on purpose | 26 | 25 |
| another result, wrongly | 3 | 0 |

The wrong ones were farm names with a curly apostrophe, a no-break space or a decomposed accent. That looked cosmetic, but a cap selects its
devices by farm, so such a device would have escaped its cap. Groups are now normalized. Device names are only looked up that way and keep
their spelling, because their keys derive from it.

## Keys

Planning again must keep the keys of unchanged devices. Reading them back from the device directories fails as soon as an operator moves a
directory onto its device, and a second key store is one more secret to back up. So a device's keys derive from the operator's secret, its name
and the manifest version that issued them; the planner finds that version by comparing public keys. Consequences:

- `operator.key` and `manifest.bin` are the whole state, and an interrupted plan is repaired by running it again.
- A replaced device, or a retired name that returns, gets new keys, because the version differs.
- Whoever has the operator key can compute device keys. They could already sign a manifest with keys of their own.
  That argument ended once the operator key could be rotated; see [keys.md](keys.md).
- The search costs one key generation per version before the issuing one, for each device that was added late.
