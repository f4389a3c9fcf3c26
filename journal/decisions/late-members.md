# Council members that are installed after the start

**Problem.** `nexmoor start` needs two thirds of the council. If exactly that many ran, one failure before the others had joined stopped the mesh until an epoch: a late disk voted only after a round had confirmed it, and that round needed its vote.
Release 0.4.0 survived this by its tokens, and [the start](first-start.md) gave it up. Three scripts of model testers kept showing it.

## What cannot be had

Take a council of four that tolerates one corrupt member. A, B and C are listed, and X is late.

| history | required outcome |
| --- | --- |
| C fails, and X boots for the first time. | A, B and X decide the round. |
| A is cut off, and B, C and X decide the round. C fails, X loses its disk, and B is corrupt. | A, B and X must not decide it again. |

A and X hold the same bytes in both, and B can send the same messages. So a late member that votes and then loses its disk has to use up some of the tolerance. 0.4.0 said the same of a copied token.
The same argument without B shows that a mesh of three, with two listed members, cannot survive the failure at all.

## Options

| option | why not |
| --- | --- |
| Let every unheard member vote, as 0.4.0 did with a token. | Without a token, empty disks alone decide a round twice: A, B, X, Y and then C, D and the reinstalled X and Y of six. The model check finds it. |
| Tokens again. | They are copied with the device directory, and needed much machinery. |
| Let a second `nexmoor start` admit the late disks. | It needs an operator, who cannot tell a late disk from a wiped one either. |
| Make the listed members the first council, with their own quorum. | Safe, but it lowers the tolerance of every such installation, also one that loses no disk: from 2 to 1 of nine, and from 1 to 0 of four. |
| Let only the first k late members vote, so that any two quorums share another member. | No change to the votes, but k is 1 for six members, and the first late one may be the one that is still in its box. |
| Have a majority of the listed members store the late member's nonce, once. | As safe as the chosen rule, with a new request and new stored state. |
| Let every empty disk vote, and require a majority of intact ones. | It helps neither four nor six members, and would weaken every mesh for good. |

## Chosen

The start lists the members that did not answer, and each decision repeats those that no round has had as present. They vote, and [a lock needs enough other signers](../../docs/internals/protocol.md#late-members).
Only locks have the stricter threshold, so decisions, proofs and ledgers verify as before. The list uses the field that 0.4.0 had for it, and a start without late members keeps its bytes and its log id.

| council | listed | other signers of a lock | listed members that may fail |
| --- | --- | --- | --- |
| 3 | 2 | 2 | 0 |
| 4 | 3 | 2 | 1 |
| 6 | 4 | 3 | 1 |
| 9 | 6 | 4 | 2 |
| 16 | 11 | 6 | 5 |

With 16 members every quorum meets the rule, so it changes nothing there but the late members' votes.

## Wrong guesses

- The first version took the first round's list from the start. But a root endorses the first proposal before any start exists, and that proposal listed nobody. A root without a start now lists the whole council, and voters intersect that with the start.
- With late votes, the existing model of two rounds and four lost disks took 530 s. It still checks the members that no start lists, and smaller models check the late ones.

## A mesh of two

`one_of_two_members_remembers_for_an_empty_one` is back as an expected failure. In it the intact member vouches for the empty one, and that history [equals one in which the intact disk is an old copy](../bugs/rounds/K-B2.md).
A council of two is stated to tolerate an old disk, so we keep the abstention. Such a mesh needs an epoch after a lost disk.

## What remains

Members that a later manifest adds, or that miss the start of an epoch, are not late in this sense. Nor is one whose first boot comes after a further manifest.
