"""Transactions through boto3."""

import random
from concurrent.futures import ThreadPoolExecutor

from node_process import wait_until
from tables import build_definition, build_item, expect_error, put_items


def build_payment(table, player, amount):
    return {
        "Update": {
            "TableName": table,
            "Key": build_item(player, 0),
            "UpdateExpression": "ADD gold :amount",
            "ConditionExpression": "gold >= :minimum",
            "ExpressionAttributeValues": {":amount": {"N": str(amount)}, ":minimum": {"N": str(-amount)}},
            "ReturnValuesOnConditionCheckFailure": "ALL_OLD",
        }
    }


def read_balances(client, table, players):
    actions = [{"Get": {"TableName": table, "Key": build_item(player, 0)}} for player in players]
    return [int(entry["Item"]["gold"]["N"]) for entry in client.transact_get_items(TransactItems=actions)["Responses"]]


def test_cancellation_reasons(client, table):
    put_items(client, table, [build_item("buyer", 0, gold=5), build_item("seller", 0, gold=0)])
    with expect_error("TransactionCanceledException") as response:
        client.transact_write_items(
            TransactItems=[build_payment(table, "seller", 6), build_payment(table, "buyer", -6)]
        )
    assert [reason["Code"] for reason in response["CancellationReasons"]] == ["None", "ConditionalCheckFailed"]
    assert response["CancellationReasons"][1]["Item"] == build_item("buyer", 0, gold=5)

    invalid_update = {"TableName": table, "Key": build_item("buyer", 0), "UpdateExpression": "SET gold = silver"}
    with expect_error("TransactionCanceledException", "ValidationError, None"):
        client.transact_write_items(TransactItems=[{"Update": invalid_update}, build_payment(table, "seller", 1)])
    assert read_balances(client, table, ["buyer", "seller"]) == [5, 0]


def test_token_makes_a_transaction_idempotent_through_every_node(clients, table):
    put_items(clients[0], table, [build_item("bank", 0, gold=0)])
    token = table[-36:]

    def send_deposit(client, amount=1):
        client.transact_write_items(TransactItems=[build_payment(table, "bank", amount)], ClientRequestToken=token)

    with ThreadPoolExecutor(6) as executor:
        list(executor.map(send_deposit, clients * 4))
    with expect_error("IdempotentParameterMismatchException"):
        send_deposit(clients[1], amount=2)
    assert read_balances(clients[2], table, ["bank"]) == [1]


def test_largest_transaction_spans_two_tables(client, table):
    other_table = f"{table}-other"
    client.create_table(**build_definition(other_table))
    targets = [(name, f"player{index}") for name in [table, other_table] for index in range(50)]
    items = [build_item(player, 0, text="x" * 40_000) for _, player in targets]
    puts = [{"Put": {"TableName": name, "Item": item}} for (name, _), item in zip(targets, items, strict=True)]
    client.transact_write_items(TransactItems=puts)
    gets = [{"Get": {"TableName": name, "Key": build_item(player, 0)}} for name, player in targets]
    assert [entry["Item"] for entry in client.transact_get_items(TransactItems=gets)["Responses"]] == items


def test_concurrent_trades_across_partitions_conserve_gold(clients, cluster, table):
    players = [f"player{index}" for index in range(20)]
    put_items(clients[0], table, [build_item(player, 0, gold=100, padding="x" * 20_000) for player in players])
    wait_until(lambda: len(cluster.list_leaves(table)) >= 5, "the split into 5 leaves")

    def execute_trade(seed):
        generator, client = random.Random(seed), clients[seed % len(clients)]
        (buyer, seller), price = generator.sample(players, 2), generator.randint(1, 80)
        try:
            client.transact_write_items(
                TransactItems=[build_payment(table, buyer, -price), build_payment(table, seller, price)]
            )
        except client.exceptions.TransactionCanceledException as error:
            assert [reason["Code"] for reason in error.response["CancellationReasons"]] == [
                "ConditionalCheckFailed",
                "None",
            ]
            return {}
        if seed % 10 == 0:
            balances = read_balances(client, table, players)
            assert sum(balances) == 100 * len(players) and min(balances) >= 0, f"seed={seed}"
        return {buyer: -price, seller: price}

    with ThreadPoolExecutor(8) as executor:
        trades = list(executor.map(execute_trade, range(400)))
    assert {} in trades and any(trades)
    expected_balances = [100 + sum(trade.get(player, 0) for trade in trades) for player in players]
    assert read_balances(clients[0], table, players) == expected_balances
