# `allow_public_acls = false` in the file lost to the environment

**Found by** the independent check of the operator's tools, a model.

**Symptom.** With `GROUPSTORE_ALLOW_PUBLIC_ACLS=true` and that line in its file, a gateway accepted `public-read`, and served the object anonymously.

**Cause.** The file is converted to flags, and `false` produced none, so the variable applied.

**Fix.** The flag takes an optional value, `--allow-public-acls=false`, and the file always produces it. `s3_domain = []` lost to its default in the
same way, and now produces `--s3-domain` without a value. A unit test checks that no other switch or list of a role has this problem.

**Cost.** None. The plain flag works as before.

**Tests.** The case `operations/file_false_loses_to_environment`, and `file_can_override_every_variable_and_default`.
