# What an SDK's invocation ID proves

## Problem

0.2.0 treated `amz-sdk-invocation-id` like `Idempotency-Key`. Two real clients disagree.

- The C++ SDK, which PyArrow uses, repeats its IDs after `fork()`. A second worker's DELETE of a recreated key got
  204 and was not applied: an acknowledged write that is missing.
- The CRT client sends one ID for every step of a multipart upload, so its first part got `IdempotencyParameterMismatch`.

## Rule

An invocation ID is scoped by operation, upload ID and part number. A request marked `attempt=1` is a duplicate only if
it has the signature and content of a recorded first attempt, or was signed no later than a recorded retry.

## Options for the records

| Option | Why not, or why |
|---|---|
| Skip deduplication for `attempt=1` | A proxy's replay and a delayed first attempt would be applied twice. |
| A list of first attempts in the ID's record | A fork server repeats one ID on one key without limit, so the row would grow without limit. |
| Give the later request a derived ID, and keep the first record | The later request's retry finds the first request's outcome. The first record also expires first, so that retry could be applied again within 24 hours. |
| **The latest request holds the record; both get alias records** | Chosen. Aliases are read only when the ID already has a record, so a new ID costs what it did. |

A retry that is answered as a duplicate also leaves an alias with its signing time. Without it, this order broke the
promise: worker 1 deletes; worker 2's first attempt is delayed; its retry is answered from worker 1's record; a PUT is
acknowledged; the delayed attempt arrives, looks new, and deletes. The first draft missed that case.

The scope is mixed into the ID by XOR and travels with the command, so the shard can recover the unscoped ID under which
format 2 recorded a request. PutObject has scope 0, so the hot path needs no second lookup.

## What cannot be told apart

Two forked workers that send byte-identical requests within the same second look like a proxy's replay. A worker whose
first attempt was refused, and whose retry has the content of another worker's recorded request, looks like that
request's retry. Such clients need `Idempotency-Key`.

## Versioned rows without legacy types

The alternative was a version prefix on every row and command, with a frozen copy of each format 2 type. Instead each
changed type ends in, or starts with, a tag whose old values keep their meaning: a `bool` or `Result` becomes an enum with
a third variant, and a chunk starts with a length of 0, which format 2 rejected. Rows, logged commands and backups that
nest those types then decode in place, with no copies of the containers.
