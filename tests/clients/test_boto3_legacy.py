"""The parameters that predate expressions, which Java's DynamoDBMapper still sends."""

import pytest

from tables import build_definition, build_item, expect_error, put_items

KEY = build_item("a", 1)


def build_comparison(operator, *values):
    encoded_values = [{"N" if isinstance(value, int) else "S": str(value)} for value in values]
    return {"ComparisonOperator": operator, "AttributeValueList": encoded_values}


def test_versioned_save_and_delete(client, table):
    def save(version, expectation, **updates):
        updates["version"] = {"Value": {"N": str(version)}}
        expected = {"version": expectation}
        parameters = {"AttributeUpdates": updates, "Expected": expected, "ReturnValues": "ALL_NEW"}
        return client.update_item(TableName=table, Key=KEY, **parameters)["Attributes"]

    deposit = {"Action": "ADD", "Value": {"N": "5"}}
    save(1, {"Exists": False}, gold=deposit, name={"Value": {"S": "x"}}, tags={"Value": {"SS": ["p", "q"]}})
    with expect_error("ConditionalCheckFailedException"):
        save(1, {"Exists": False})
    removal = {"Action": "DELETE", "Value": {"SS": ["p"]}}
    item = save(2, {"Value": {"N": "1"}}, gold=deposit, name={"Action": "DELETE"}, tags=removal)
    assert item == {**build_item("a", 1, version=2, gold=10), "tags": {"SS": ["q"]}}

    expected = {"version": {"Exists": True, "Value": {"N": "1"}}, "gold": build_comparison("GE", 10)}
    with expect_error("ConditionalCheckFailedException"):
        client.put_item(TableName=table, Item=KEY, Expected=expected)
    client.delete_item(TableName=table, Key=KEY, Expected=expected, ConditionalOperator="OR")
    assert "Item" not in client.get_item(TableName=table, Key=KEY)


def test_update_that_only_deletes_creates_no_item(client, table):
    deletion = {"TableName": table, "Key": KEY, "AttributeUpdates": {"gold": {"Action": "DELETE"}}}
    expected = {"lock": {"Exists": False}}
    client.update_item(**deletion)
    client.update_item(**deletion, Expected=expected)
    with expect_error("ConditionalCheckFailedException"):
        client.update_item(**deletion, Expected={"gold": {"Value": {"N": "1"}}})
    assert "Item" not in client.get_item(TableName=table, Key=KEY)

    client.put_item(TableName=table, Item=build_item("a", 1, gold=1, lock=1), Expected={})
    with expect_error("ConditionalCheckFailedException") as response:
        client.update_item(**deletion, Expected=expected)
    assert "Item" not in response
    assert client.update_item(**deletion, ReturnValues="ALL_NEW")["Attributes"] == build_item("a", 1, lock=1)


def test_every_comparison_operator(client, table):
    names = ["axe", "bow", "box"]
    put_items(client, table, [build_item("a", index, name=name) for index, name in enumerate(names)])
    put_items(client, table, [build_item("a", 3)])
    for comparison, expected_keys in [
        (("EQ", "bow"), [1]),
        (("NE", "bow"), [0, 2, 3]),
        (("LE", "bow"), [0, 1]),
        (("LT", "bow"), [0]),
        (("GE", "bow"), [1, 2]),
        (("GT", "bow"), [2]),
        (("NOT_NULL",), [0, 1, 2]),
        (("NULL",), [3]),
        (("CONTAINS", "x"), [0, 2]),
        (("NOT_CONTAINS", "x"), [1]),
        (("BEGINS_WITH", "bo"), [1, 2]),
        (("IN", "axe", "box", "cap"), [0, 2]),
        (("BETWEEN", "axe", "bow"), [0, 1]),
    ]:
        items = client.scan(TableName=table, ScanFilter={"name": build_comparison(*comparison)})["Items"]
        assert [int(item["sk"]["N"]) for item in items] == expected_keys, comparison


def test_reads_select_literal_attribute_names(client, table):
    put_items(client, table, [build_item("a", index, **{"a.b": index, "other": 0}) for index in range(5)])
    selection = {"AttributesToGet": ["a.b"]}
    assert client.get_item(TableName=table, Key=KEY, **selection)["Item"] == {"a.b": {"N": "1"}}
    response = client.batch_get_item(RequestItems={table: {"Keys": [KEY], **selection}})
    assert response["Responses"] == {table: [{"a.b": {"N": "1"}}]}
    response = client.query(
        TableName=table,
        KeyConditions={"pk": build_comparison("EQ", "a"), "sk": build_comparison("BETWEEN", 1, 3)},
        QueryFilter={"a.b": build_comparison("NE", 2)},
        Select="SPECIFIC_ATTRIBUTES",
        **selection,
    )
    assert (response["Items"], response["ScannedCount"]) == ([{"a.b": {"N": "1"}}, {"a.b": {"N": "3"}}], 3)


def test_key_conditions_combine_with_other_expressions(client, table):
    put_items(client, table, [build_item("a", index, level=index, other=0) for index in range(3)])
    request = {"TableName": table, "KeyConditions": {"pk": build_comparison("EQ", "a")}}
    response = client.query(
        **request,
        FilterExpression="#0 > :0",
        ProjectionExpression="#0",
        ExpressionAttributeNames={"#0": "level"},
        ExpressionAttributeValues={":0": {"N": "1"}},
    )
    assert (response["Items"], response["ScannedCount"]) == ([{"level": {"N": "2"}}], 3)
    with expect_error("ValidationException", "both expression and non-expression"):
        client.query(**request, KeyConditionExpression="pk = :a", ExpressionAttributeValues={":a": {"S": "a"}})


@pytest.mark.parametrize(
    ("parameters", "message"),
    [
        ({"Expected": {"a": {"Exists": True}}}, "needs either a Value"),
        ({"Expected": {"a": {"Exists": False, "Value": {"N": "1"}}}}, "needs either a Value"),
        ({"Expected": {"a": build_comparison("BETWEEN", 1)}}, "value_count=1"),
        ({"AttributeUpdates": {"a": {"Action": "ADD"}}}, "needs a Value"),
        ({"AttributeUpdates": {"sk": {"Value": {"N": "2"}}}}, "part of the key"),
        ({"Expected": {"a": {"Exists": False}}, "UpdateExpression": "REMOVE a"}, "both expression and non-expression"),
    ],
)
def test_invalid_update_applies_nothing(client, table, parameters, message):
    with expect_error("ValidationException", message):
        client.update_item(TableName=table, Key=KEY, **parameters)
    assert "Item" not in client.get_item(TableName=table, Key=KEY)


def test_batch_cannot_mix_parameter_styles_across_tables(client, table):
    client.create_table(**build_definition(table + "-2"))
    legacy_request = {"Keys": [KEY], "AttributesToGet": ["sk"]}
    client.batch_get_item(RequestItems={table: legacy_request, table + "-2": {"Keys": [KEY]}})
    with expect_error("ValidationException", "both expression and non-expression"):
        client.batch_get_item(
            RequestItems={table: legacy_request, table + "-2": {"Keys": [KEY], "ProjectionExpression": "sk"}}
        )
