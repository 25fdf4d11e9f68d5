"""Checks raw responses against DynamoDB's service model. boto3 itself ignores unknown members and error types."""

import json
from typing import Any

# Any operation can return these, so the model does not list them.
COMMON_ERRORS = {
    "ValidationException",
    "SerializationException",
    "ThrottlingException",
    "UnknownOperationException",
    "RequestEntityTooLargeException",
}
JSON_TYPES: dict[str, tuple[type, ...]] = {
    "structure": (dict,),
    "map": (dict,),
    "list": (list,),
    "string": (str,),
    "blob": (str,),
    "boolean": (bool,),
    "integer": (int,),
    "long": (int,),
    "double": (int, float),
    "timestamp": (int, float),
}


def check_value(value: Any, shape: Any, path: str) -> None:
    assert type(value) in JSON_TYPES[shape.type_name], f"{path}={value!r} is not a {shape.type_name}"
    if shape.type_name == "structure":
        assert set(shape.required_members) <= set(value) <= set(shape.members), f"{path} has members={list(value)}"
        for name, member in value.items():
            check_value(member, shape.members[name], f"{path}.{name}")
    elif shape.type_name == "map":
        for name, member in value.items():
            check_value(member, shape.value, f"{path}.{name}")
    elif shape.type_name == "list":
        for index, member in enumerate(value):
            check_value(member, shape.member, f"{path}[{index}]")
    elif shape.type_name == "string" and shape.enum:
        assert value in shape.enum, f"{path}={value!r} is not in {shape.enum}"


def check_response(operation_model: Any, response_dict: dict[str, Any], **_: object) -> None:
    """Handles botocore's `before-parse` event."""
    body, shape = json.loads(response_dict["body"]), operation_model.output_shape
    if response_dict["status_code"] != 200:
        error_type = body.pop("__type").rpartition("#")[2]
        if error_type in COMMON_ERRORS:
            return
        error_shapes = {shape.name: shape for shape in operation_model.error_shapes}
        assert error_type in error_shapes, f"{operation_model.name} has no error_type={error_type}"
        shape = error_shapes[error_type]
    if shape is None:
        assert body == {}
    else:
        check_value(body, shape, operation_model.name)
