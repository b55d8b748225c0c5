# A webhook's secret path could only be given as an argument

**Found by** the listing of the documents' promises, by a model.

**How it showed.** The documents say that secrets are never arguments, and that a webhook's path is a secret. `--webhook URL` shows it to every
user of the machine.

**Fix.** `--webhook-file` reads the URL from a file.

**Test.** `test_a_webhook_url_is_read_from_a_file`.
