# Reads of the index archive had no task limit

**Found by** the project's own list of open risks.

**How it showed.** Only in the code. While a disk or a mirror did not answer, each repeated `ReadFile` would have added a task.

**Cause.** The router's limit of 4,096 tasks per method applied only to handlers without a response payload. `ReadFile` has one, and
spawned its own tasks.

**Fix.** Both kinds of handler share `Router::add_task_handler`, which refuses a request beyond the limit.

**Cost.** None.

**Test.** `task_handler_refuses_the_requests_beyond_its_task_limit` in `crates/rpc/tests/calls.rs` covers the router's limit. No test blocks `ReadFile` itself.
