# The first start

**Problem.** An agent cannot tell a new disk from a wiped one. In release 7fad743, 9 wiped devices of 10 started the rounds anew in 5 of 13 runs, and settled without the acknowledged inputs.

## What failed first: tokens

Up to 8b27465, `plan` wrote a token with each new key, and the agent deleted it with its first write. We had rejected an operator's command, because it adds a step that ends up in reinstallation scripts.
That guess was wrong in two ways. A token is copied far more easily than a command is repeated: 9 of 10 devices that were reinstalled from the plan founded a second log in 8 of 8 runs.
And a command can refuse its own repetition, which a file cannot.

Tokens also needed more and more machinery: neighbors that race to send a decision to a marked device, a list of unheard members in every proposal, a check of the device's entry for older logs,
the founders in every manifest, `init`, and commands that delete the plan's tokens. Epochs had a second mechanism, unsigned invitations, and a mesh of two a third, in which one member remembered for the other.
Each left a bug open: [copied tokens](../bugs/rounds/K-A3.md), [a forged invitation](../bugs/rounds/K-B6.md) and [a round decided again](../bugs/rounds/K-B2.md).

| option | why not |
| --- | --- |
| Ask the neighbors whether a round has run. | It rests on a timeout: the one intact device may be slow or cut off. |
| Let tokens expire. | It rests on a clock, and a quick reinstallation still passes. |
| Found the log only with every device present. | One dead device stops an installation, and reinstalling all of them still founds a second log. |
| Sign nonces that the disks store. | An image from before the start repeats its nonce, and the replayed list admits it. The model check then finds two decisions of the first round, with three members. |
| List every device. | At 4,000 devices the list has 32 kB, and would cross every link. Only the council's 16 members must vote before a round can confirm a disk. |
| Start from `update-manifest` or the first `set-parameter`. | A copy of the plan directory from before the start would then start a second log as a side effect. |
| Let added devices vote in a log migration without the operator. | With three members and three added devices: two members miss the decision, the added devices are reinstalled, and together they decide the migration again. |
| Give each epoch a new log id. | An epoch without empty disks has no list to hash, and ledgers and signed commands would each need a chain of ids. |
| Put the log id into every proposal. | It costs bytes in every round, and an ordinary device holds no decision, so it would still need the flood. |

## Chosen

`nexmoor start` polls the council for nonces that exist only in memory, and the operator signs that list ([F1](../../docs/internals/protocol.md#empty-disks)). The same list admits the empty disks of an epoch,
and the added devices of a plan whose council needs them. The plan directory records the start before the list leaves the command, so an interrupted command sends the same list again.
An epoch with intact disks runs without a list, and a start after a later loss of disks would repeat it. So `start`, and `update-manifest` once it has signed the values, record such an epoch too.

A hello already had a hash of the flooded state. The start is mixed into that hash, so a running mesh sends no further byte.

The simulator's operator hands the start to the devices directly, by the product's rules, so a run begins at the moment of its start. Tests of the poll and the flood use `Simulation::start_mesh`.

At 4,000 devices on `wisun_fsk_150` with frequency hopping (`examples/measure_start.rs` of the testbed, seed 1, simulated), the command at the device farthest from the council signs after 24 s.
The council holds the start after 31 s and every device after 35 s, and every device knows of a decision after 62 s.

## Costs

- Every deployment has one more command, and so has every epoch.
- A mesh of one or two devices needs an epoch after a lost disk. The former recovery could not be told from the history that decided a round twice.
- A council member that was not listed voted only after a round had confirmed it, so one failure during an installation could need an epoch. [Late members](late-members.md) now vote at once.
- A device outside the council cannot know that its disk is the first, so it replies 503 in place of 202 until its first round.
- An upgraded mesh has no signed start. A disk that joins it later assumes the id that follows from the recovery key, but gives that up for a signed start, since a corrupt neighbor could have withheld one.
  So only the disks that took part in the upgrade, or in a later start, report a second start of such a mesh as a conflict.
