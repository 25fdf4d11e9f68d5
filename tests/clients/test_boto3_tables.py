"""Table operations, authentication and unsupported features through boto3."""

import time

import boto3

from node_process import ACCESS_KEY_ID, wait_until
from tables import build_definition, build_item, expect_error, put_items

FAST_POLLING = {"Delay": 1, "MaxAttempts": 120}


def test_table_lifecycle(client, table_name):
    definition = build_definition(table_name)
    client.create_table(**definition)
    client.get_waiter("table_exists").wait(TableName=table_name, WaiterConfig={"MaxAttempts": 1})
    with expect_error("ResourceInUseException"):
        client.create_table(**definition)
    pages = client.get_paginator("list_tables").paginate(PaginationConfig={"PageSize": 1})
    names = list(pages.search("TableNames"))
    assert table_name in names and names == sorted(set(names))

    throughput = {"ReadCapacityUnits": 5, "WriteCapacityUnits": 7}
    client.update_table(
        TableName=table_name,
        BillingMode="PROVISIONED",
        ProvisionedThroughput=throughput,
        DeletionProtectionEnabled=True,
    )
    description = client.describe_table(TableName=table_name)["Table"]
    assert description["KeySchema"] == definition["KeySchema"]
    assert throughput.items() <= description["ProvisionedThroughput"].items()
    assert description["TableArn"] == f"arn:aws:dynamodb:eu-west-1:000000000000:table/{table_name}"
    with expect_error("ValidationException", "protected"):
        client.delete_table(TableName=table_name)

    client.update_table(TableName=description["TableArn"], DeletionProtectionEnabled=False)
    assert client.delete_table(TableName=table_name)["TableDescription"]["TableStatus"] == "DELETING"
    client.get_waiter("table_not_exists").wait(TableName=table_name, WaiterConfig=FAST_POLLING)
    with expect_error("ResourceNotFoundException"):
        client.delete_table(TableName=table_name)


def test_recreated_table_is_empty_through_every_node(clients, table_name):
    for sort_key_type in ["N", "N", "S"]:
        clients[0].create_table(**build_definition(table_name, sort_key_type))
        key = {"pk": {"S": "a"}, "sk": {sort_key_type: "1"}}
        for client in reversed(clients):
            assert "Item" not in client.get_item(TableName=table_name, Key=key)
        clients[2].put_item(TableName=table_name, Item=key)
        assert [client.scan(TableName=table_name)["Items"] for client in clients] == [[key]] * len(clients)

        clients[0].delete_table(TableName=table_name)
        clients[0].get_waiter("table_not_exists").wait(TableName=table_name, WaiterConfig=FAST_POLLING)
        for client in clients:
            with expect_error("ResourceNotFoundException"):
                client.put_item(TableName=table_name, Item=key)


def test_description_counts_items(client, table):
    put_items(client, table, [build_item("a", index) for index in range(10)])
    wait_until(lambda: client.describe_table(TableName=table)["Table"]["ItemCount"] == 10, "ItemCount=10")
    assert client.describe_table(TableName=table)["Table"]["TableSizeBytes"] > 0


def test_tags(client, table_name):
    tags = [{"Key": f"key{index:02}", "Value": "é"} for index in range(51)]
    arn = client.create_table(**build_definition(table_name), Tags=tags[:1])["TableDescription"]["TableArn"]
    client.tag_resource(ResourceArn=arn, Tags=tags[1:50])
    with expect_error("ValidationException", "50"):
        client.tag_resource(ResourceArn=arn, Tags=tags[50:])
    client.untag_resource(ResourceArn=arn, TagKeys=["key00"])
    assert client.list_tags_of_resource(ResourceArn=arn)["Tags"] == tags[1:50]


def test_expired_items_are_deleted(client, table):
    now = int(time.time())
    kept_items = [build_item("kept", 0, expires=now + 3600), build_item("kept", 1, expires=str(now - 60))]
    put_items(client, table, kept_items + [build_item(f"player{index}", 0, expires=now - 60) for index in range(50)])
    assert client.describe_time_to_live(TableName=table)["TimeToLiveDescription"] == {"TimeToLiveStatus": "DISABLED"}
    client.update_time_to_live(TableName=table, TimeToLiveSpecification={"Enabled": True, "AttributeName": "expires"})
    assert client.describe_time_to_live(TableName=table)["TimeToLiveDescription"]["AttributeName"] == "expires"
    wait_until(lambda: client.scan(TableName=table)["Count"] <= len(kept_items), "the expiry of 50 items")
    assert client.scan(TableName=table)["Items"] == kept_items


def test_service_descriptions(client, cluster, table):
    assert "http://" + client.describe_endpoints()["Endpoints"][0]["Address"] == cluster.endpoints[0]
    assert client.describe_limits()["TableMaxWriteCapacityUnits"] > 0
    backups = client.describe_continuous_backups(TableName=table)["ContinuousBackupsDescription"]
    assert backups["PointInTimeRecoveryDescription"]["PointInTimeRecoveryStatus"] == "DISABLED"


def test_wrong_credentials_are_refused(cluster):
    for key_id, code in [(ACCESS_KEY_ID, "InvalidSignatureException"), ("OTHER", "UnrecognizedClientException")]:
        client = boto3.client(
            "dynamodb", endpoint_url=cluster.endpoints[0], aws_access_key_id=key_id, aws_secret_access_key="wrong"
        )
        with expect_error(code):
            client.list_tables()


def test_unsupported_features_are_named(client, table):
    with expect_error("ValidationException", "encryption at rest"):
        client.update_table(TableName=table, SSESpecification={"Enabled": True})
    with expect_error("UnknownOperationException", "PartiQL"):
        client.execute_statement(Statement="SELECT * FROM inventory")
    with expect_error("UnknownOperationException", "coppice backup"):
        client.create_backup(TableName=table, BackupName="nightly")
    with expect_error("UnknownOperationException", "Kinesis destinations"):
        client.describe_kinesis_streaming_destination(TableName=table)
