# Every format change has a version

## The problem

Release 0.4.0 gave each format [one new version](formats-of-0.4.md), and its fixes then changed the encodings under those versions. Two builds with link version 4 connected and misread each other: in a gradual upgrade of nine agents, a model tester saw three honest devices excluded, and rounds that settled on 6 of 9 acknowledged inputs.
A rolled-back agent could not decode a later state of version 4, took it for damage, and overwrote a stored input. Nothing failed when an encoding changed, so nobody raised a version.

## Tying the link version to the encodings

| option | notices | drawback |
| --- | --- | --- |
| Samples written by hand | a changed field of a sampled variant | A new variant or type has no sample until somebody remembers it. There are over 100 variants. |
| Messages captured from a simulation | what that run sends | Rare messages never occur, and every change of timing rewrites the file. |
| A schema from `serde-reflection` | every serde type | It identifies a type by its bare name, which `Signed<T>` and `Certificate<T>` share among their instances. We did not try it. |
| A hash of the schema as the prologue | everything, with no step to forget | Versions have no order, so a status cannot say which side to upgrade. |
| **Samples generated from each type's `Deserialize`** | every serde type and variant | A deserializer of 200 lines in the tests. |

The generator takes each enum's variants in turn until all have occurred, and numbers the fields. Its samples depend on no name, so a rename leaves the file alone, and a regeneration is never routine. The test writes a missing file and never overwrites one.
The codecs that serde does not see have their own samples: a table's entries, and the frames of a handshake and of a fragmented message. The stages' payloads are pinned by the stored ledgers.

It cannot notice that two fields of one type have changed places, or that a field has another meaning.

Our first limit of 10,000 values left variants unreached, since each level of nesting divides the turns that an inner enum gets.

## Naming a mismatch

A failed handshake looked like a wrong key, whose remedy is to plan again. Retrying the handshake under each earlier prologue would authenticate the version, but costs two key agreements for each, and cannot recognize a later release.
Instead the initiation's first byte states the version, which costs no byte and no computation. Nothing authenticates it, so it only selects the text of a status problem on a link that is down.
We first waited for three in a row, against bit errors. An agent of 0.4.0 that still holds a session initiates only in every eighth probe, so the first upgraded device of a real mesh showed no mismatch after 32 s, and advised a new epoch instead. One initiation now suffices.

## An intact state that does not decode

Recovering from the mesh keeps the device running, but destroys its stored inputs, claims and reports, which the build that wrote them could still read. A valid checksum rules out the disk, so the cause is a rollback or a bug, and either needs a person. The agent now stops before its first write.

## Reading version 4

Versions 1 to 3 were decoded straight into the current types, so each change of those types touched four readers, and version 4 added unsigned fields by encoding tricks. The reader of version 4 now has its own types, the earlier readers produce those, and one conversion leads to the current ones.
Signed values keep their encodings, since the log continues across an upgrade and ledgers verify old rounds.

## An upgrade of running agents

A model tester upgraded 40 agent processes of commit 8b27465 by the changelog's steps, with one device off, another suspended, `max_input_age` set and a ledger recording. The first device, upgraded alone, named all six neighbors as a `version_mismatch` within 16 s, and the other devices listed it as absent.
After the rest followed, the log continued with the same 39 inputs, quota and suspension. The mesh then took a plan, the device that had been off, a wiped disk and a rotation of the operator key. The ledger verified with 23 valid cycles and no gap.
