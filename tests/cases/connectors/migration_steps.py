"""Steps 1 to 4 of docs/migration.md, verbatim."""

import json
import os
import subprocess

CONNECT = r"""
mc alias set old "$OLD_URL" "$OLD_ACCESS_KEY" "$OLD_SECRET_KEY"
mc alias set new "$NEW_URL" "$NEW_ACCESS_KEY" "$NEW_SECRET_KEY"
rclone config create old s3 provider=Minio endpoint="$OLD_URL" \
    access_key_id="$OLD_ACCESS_KEY" secret_access_key="$OLD_SECRET_KEY"
rclone config create new s3 provider=Other endpoint="$NEW_URL" \
    access_key_id="$NEW_ACCESS_KEY" secret_access_key="$NEW_SECRET_KEY"
groupstore admin create-target old --s3-endpoint "$OLD_URL" --credential-file old-key.json
mc mb new/photos
START_SECONDS=$(date +%s)
"""
COPY = r"""
mc mirror --preserve --overwrite --remove old/photos new/photos
"""
COPY_REST = r"""
mc find --json old/photos --newer-than "$(($(date +%s) - START_SECONDS + 900))s" |
    jq '.key | ltrimstr("old/photos/")' > stale-keys.json
groupstore admin compare photos --target old --metadata |
    jq 'select(.difference | endswith("metadata")).key' >> stale-keys.json
jq -j '"new/photos/" + . + "\u0000"' stale-keys.json | sort -zu | xargs -0r mc rm --force
mc mirror --preserve --overwrite --remove old/photos new/photos
"""
VERIFY = r"""
rclone check old:photos new:photos
groupstore admin compare photos --target old --metadata | jq -c 'select(.difference != "content")'
"""


class Migration:
    def __init__(self, directory, minio, site):
        self.directory = directory
        (directory / "old-key.json").write_text(json.dumps(minio.credential))
        (directory / "old-key.json").chmod(0o600)
        (directory / "bin").mkdir()
        (directory / "bin/groupstore").symlink_to(os.path.abspath(site.binary))
        self.environment = os.environ | {"HOME": str(directory), "MC_UPDATE": "off"}
        self.environment["PATH"] = f"{directory / 'bin'}:{os.environ['PATH']}"
        self.environment["GROUPSTORE_CLUSTER"] = str(site.directory)
        self.environment.pop("AWS_CA_BUNDLE", None)
        for name, server in ("OLD", minio), ("NEW", site):
            self.environment[f"{name}_URL"] = server.endpoints[0]
            self.environment[f"{name}_ACCESS_KEY"] = server.access_key
            self.environment[f"{name}_SECRET_KEY"] = server.secret_key
        site.client.delete_bucket(Bucket="photos")
        self.environment["START_SECONDS"] = self.run_step(CONNECT + "echo $START_SECONDS").split()[
            -1
        ]

    def run_step(self, commands):
        options = {
            "stdout": subprocess.PIPE,
            "stderr": subprocess.STDOUT,
            "stdin": subprocess.DEVNULL,
        }
        options |= {"cwd": self.directory, "env": self.environment, "text": True, "timeout": 120}
        return subprocess.run(["bash", "-c", commands], check=False, **options).stdout
