"""The format of result lines: `name=value` pairs, which are easy to read and to search."""

from typing import Any

Fields = dict[str, Any]


def format_fields(fields: Fields) -> str:
    def format_value(value: object) -> object:
        if isinstance(value, dict):
            return ",".join(f"{key}:{item}" for key, item in value.items())
        return value

    return " ".join(f"{name}={format_value(value)}" for name, value in fields.items())
