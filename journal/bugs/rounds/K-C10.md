# An upload with a replayed header held 32 MiB

The manual or the journal already admitted it. A manifest's signed header is public, and any body that began with one was buffered whole.

## Cause

The chunks were verified only after the upload.

## Fix

`ChunkVerifier` checks each chunk against the hash tree as it arrives, and the rest of the body is discarded after the first bad one. `SignedManifest` uses the same code.

## Test

`crates/nexmoor/tests/agent/request_limits.rs`: `an_upload_with_a_replayed_header_is_not_buffered`. Without the fix, the peak resident memory rose from 17 MB to 47 MB; the test allows a rise of 4 MiB.

## Cost

A valid upload is hashed twice. A genuine manifest is still buffered whole.
