"""The AWS CLI, configured only through the environment."""

import json
import subprocess

from tables import build_definition, build_item


def run_command(*arguments, expected_status=0):
    result = subprocess.run(["aws", "dynamodb", *arguments], capture_output=True, text=True, timeout=120)
    assert result.returncode == expected_status, result.stderr
    return result


def test_table_and_item_commands(table_name):
    table_option, items = f"--table-name={table_name}", [build_item("a", index, gold=index) for index in range(5)]
    run_command("create-table", "--cli-input-json", json.dumps(build_definition(table_name)))
    run_command("wait", "table-exists", table_option)
    puts = [{"Put": {"TableName": table_name, "Item": item}} for item in items]
    run_command("transact-write-items", "--transact-items", json.dumps(puts))
    assert json.loads(run_command("scan", table_option, "--page-size=2").stdout)["Items"] == items

    creation = ["put-item", table_option, "--condition-expression=attribute_not_exists(pk)"]
    result = run_command(*creation, "--item", json.dumps(items[0]), expected_status=255)
    assert "ConditionalCheckFailedException" in result.stderr
    result = run_command("get-item", table_option, "--key", json.dumps(build_item("a", 3)))
    assert json.loads(result.stdout)["Item"] == items[3]
    assert json.loads(run_command("delete-table", table_option).stdout)["TableDescription"]["TableStatus"] == "DELETING"
