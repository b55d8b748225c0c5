# Many dead letters were retried later than every 30 s

**Found by** the independent check of sites, a model. This is what `bug-event-continuity.md` left open.

**Symptom.** With more than about 1,600 refused keys on a gateway, the pause between two attempts of one event exceeded 30 s. A shard may hold 100,000.

**Cause.** Each dead letter had a request of its own, and a gateway bounds the rate of a webhook's failing requests.

**Fix.** While a pass over a shard's dead letters takes more than 10 s, all of them are also sent every 20 s in requests of up to 100.
The single requests continue, so an event that shares a request with a refused one is still delivered. Lifting the bound instead
would have taken 3,300 failing requests per second and shard.

**Cost.** Up to 50 more requests per second for each full shard. Single retries fall from 64 to 48 per second, so that the batches do not wait behind them.
A receiver that answers too slowly for that still gets its retries later.

**Test.** `every_dead_letter_of_a_full_queue_is_retried_within_30_seconds` in `crates/simulation/src/dead_letter_tests.rs`, with 100,000 dead letters.
