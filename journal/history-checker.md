# Checking histories without search

## Problem

Fault tests use Zipf keys, so one key gets about a tenth of all requests, with dozens in flight.
Failed writes have unknown outcomes and stay concurrent with everything after them. A search over
orders is exponential in exactly those two numbers, and a checker that times out checks nothing.

## Options

| Option | Result |
|---|---|
| Backtracking search | Built, and kept as the oracle in `crates/checker/tests/violations.rs`, for histories of 10 operations. |
| Zones of unique values | O(n log n), but it needs each read to name its write. Every DELETE writes the same value. |
| Accept an absent read if any DELETE could precede it | Not built. One failed DELETE would excuse every later lost write of its key. |
| Zones, then one greedy sweep for DELETEs | Chosen. |

Every PUT has a unique body. If one of a version's operations ends before another starts, the
version is current for the whole time between, and nothing else takes effect there. The sweep runs
over the remaining time. Being absent is never worse than being present, since a PUT can end absence
at no cost. So the sweep delays every operation to its deadline, and when an absent read is about to
expire it spends the DELETE that expires first. A DELETE explains one period of absence, not more.

That argument is informal. The evidence is that the checker agrees with the search on 200,000 random
histories, between 20% and 80% of them not linearizable. The test file also checks a million
operations on one key, about 1,000 of them concurrent, twice; the whole file runs in 2.3 s.

## A wrong guess

The late-commit rule was first modelled by ending a failed write's interval where the next later
write ends. The unit test for that rule failed: the two intervals then overlap, so the failed write
could still be ordered last. The rule is an order between two writes, which intervals cannot
express. It is now checked directly: no read that starts after the later write has ended may see the
failed one.

## Limits

- At most once is checked through its effect. All attempts with one request ID are one write, and the
  recorder reads the key after each deliberate replay. The label `applied_twice` is a diagnosis; the
  violation is certain, its cause is not. A repeated DELETE is reported as `not_linearizable`.
- A LIST page is one read of each key in its range. It is not checked as a snapshot across keys.
- The checks of conditional writes and of late DELETEs never reject a correct history, but can miss a
  wrong one: for example two concurrent `If-None-Match: *` PUTs that both succeed.

## Versions, events and a second site

A DELETE of a version ID makes an older version current again, so a key is no longer a register of unique
values, and zones do not apply.

| Option | Result |
|---|---|
| A search over stacks of versions | Not built. It is exponential in the concurrent writes, as above. |
| Take the order from the sequence in a version ID | Not built. It orders neither removals nor null versions. |
| **Take the order from the events** | Chosen. One pass checks the versions, the events and the replica against each other. |

The events are only a claim. Each write must have its event, and each answer must fit the claimed order in real time.
So a wrong feed and a wrong index can pass only if together they describe a correct history.

An unanswered write may or may not have an event, which would excuse an invented one. The recorders therefore resend every
such write after the faults. If its event had been invented, the resent write commits and has a second one.

Limits: removals of one version ID are counted, and not matched one by one. A wrong index is often reported as a wrong event,
or the reverse. After a gap there is no order, so only retries and the replica's last state are checked.
