# Group names

## Problem

Under a cap of 4 m³, a farm got 25 m³ when its name was only in its first row, and 17.2 m³ when five rows lacked an accent. Caps ignored letter case and suspensions did not.

## Options

| option | assessment |
| --- | --- |
| fill empty cells downwards, and merge similar names | Guesses, and a wrong guess takes water from another farm. Not built. |
| require a row in caps.csv for every group | Catches every misspelling, but refuses every file that caps only some farms. Not built. |
| refuse empty cells and similar names, and list the uncapped devices | Chosen. `-` and `none` state the intent once. |

Equality ignores only case, spacing and typography, and is one function, `build_group_key`. Similarity only ever refuses. Its first form took any difference in digits for
another group, which let `Peña Alta²` escape; digits now separate two names only if both have some.
