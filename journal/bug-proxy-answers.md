# A proxy's own answers ended the replication of a change

**Found by** an independent tester of the connectors, a model. The maintenance page was one of its leads.

**Symptom.** While the target's load balancer answered 404 for 3 s, 20 of 20 deletions were dropped, and `status` showed `is_caught_up`.
A page that answered every request with 200 made a site take the other for a store without origins, and send a deleted object back to it.

**Cause.** The answer to a HEAD has no body, so every 404 counted as an absent key and every 200 as the bucket's own answer.
A 200 also counted as the success of a deletion.

**Fix.** An answer without `x-amz-request-id` needs a confirmation in S3's format: `NoSuchKey` for a key, and a listing for the bucket.
Once the bucket has answered with a request ID, every answer to a HEAD, a deletion or a change of tags must have one.

**Cost.** At a store that sends no request IDs, one GET for each absent key, and one listing for each check of the bucket. There a page
that starts between a key's HEAD and its DELETE is still taken for a success.

**Test.** `tests/feed/test_replication_errors.py`: `test_a_deletion_outlasts_the_answers_of_a_proxy` and
`test_a_maintenance_page_does_not_turn_an_echo_into_a_change`.
