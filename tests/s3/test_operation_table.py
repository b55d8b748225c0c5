"""The table against which `s3-protocol` tests its routing matches botocore's model of S3.

After an upgrade of botocore, run this file as a script to regenerate the table.
"""

from pathlib import Path

import botocore.session

TABLE_FILE = Path(__file__).parents[2] / "crates/s3-protocol/tests/protocol/operations.tsv"


def format_row(operation):
    """The name, method, target and required headers of a minimal request, and its other headers."""
    path, _, query = operation.http["requestUri"].partition("?")
    shape = operation.input_shape
    members = shape.members if shape else {}
    parameters, required_headers, optional_headers = [query] if query else [], [], []
    for member_name, member in members.items():
        location, name = member.serialization.get("location"), member.serialization.get("name")
        is_required = member_name in shape.required_members
        if location == "querystring" and is_required:
            parameters.append(f"{name}=1")
        elif location == "header":
            (required_headers if is_required else optional_headers).append(name.lower())
    path = path.replace("{Bucket}", "bucket").replace("{Key+}", "key")
    target = path + "?" * bool(parameters) + "&".join(parameters)
    headers = (",".join(names) or "-" for names in (required_headers, optional_headers))
    return "\t".join([operation.name, operation.http["method"], target, *headers]) + "\n"


def generate_table():
    model = botocore.session.get_session().get_service_model("s3")
    return "".join(format_row(model.operation_model(name)) for name in model.operation_names)


def test_table_is_current():
    assert TABLE_FILE.read_text() == generate_table()


if __name__ == "__main__":
    TABLE_FILE.write_text(generate_table())
