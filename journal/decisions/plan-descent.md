# Judging a plan against the running manifest

## The problem

The planner runs offline, and compared a plan only with the previous one in its directory. Agents checked a list of fields: keys, the epoch, dropped and narrowed parameters, and the schedule. Each entry had been added after a bug.
Model testers then found seven ways to refill or swap allotments and heads, or to lose an input or a suspension, with three causes:

1. The previous plan is not the running manifest, because the directory is a backup.
2. The previous plan never ran, and the next one inherits its effects.
3. Nothing compares the stored elements of two plans.

## Descent

| option | outcome |
| --- | --- |
| Add the state's history and the input limits to the list | Not built. The next feature would need the next entry. |
| Each manifest names its parent | Not built. A device that was off, and a mesh that skips an unsubmitted plan, lack the manifests in between. |
| Each manifest lists 8 bytes of every ancestor's digest | Chosen. It takes about 10 bytes for each plan, and any two manifests can be compared. |

Strict descent applies to the latest manifest under which a device holds a decision or a lock, and to the newest one at a submission. A device on a stray manifest that no quorum has run must still take the mesh's next one, so from a neighbor only the revocations of the newest are compared.

A manifest of format 5 lists no ancestors. Refusing every plan across such a gap would strand a device that was off before the upgrade. So the former list remains, in one function, for that gap alone.

The remedy is unchanged: the running manifest replaces the backup's. `update-manifest` could do that by itself, but the input files are then just as old, and a loop of `plan` and `update-manifest` would undo later changes without anyone looking at them.

## Plans that never ran

| option | outcome |
| --- | --- |
| `update-manifest` records in the plan directory which version runs | Not built. It was my first design. A manifest is also submitted from another computer, over HTTP, or as a copied file, and a stale record would make every later plan wrong. |
| `plan` asks an agent | Not built. Planning has to work offline. |
| The agent refuses what an unsubmitted plan has left behind | Only as a backstop. The operator would have to find out which plans ran. |
| A manifest means the same after each of its ancestors | Chosen. |

For that, a manifest carries the histories of ended states, the version in which each state first began, and the keys of recently retired devices. The log migration then finds whatever the mesh really holds.
The report cannot know that either, so it states the condition: "continues from manifest 1, unless the mesh runs a plan without it".

An epoch, a rotation and a schedule are still inherited from a plan that never ran, since some device may have it. The first and the last are refused at the submission.

## One comparison

`Manifest::list_losses` reads two manifests, and needs neither the plans in between nor the processors. It replaces the planner's checks of input limits and of respelled caps. The planner, `rotate-key operator` and the agent all call it.
Only the keys of a custom processor need its code, so the planner alone adds those.

Consent is recorded in the manifest, with the version that gave it, and covers only earlier manifests. An option of `update-manifest` would have been simpler, but the operator would have had to repeat it at each device that was off, long after the plan.
A consent therefore outlasts a plan that never ran, but only while the later plan still has that change.

A manifest from a neighbor is not compared. Its submission has been, and a device that refused it would be left behind.
