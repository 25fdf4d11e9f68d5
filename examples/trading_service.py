"""Idempotent trades with boto3: an item and its price change owners in one transaction, at most once.

Start a cluster with `coppice cluster --data-dir data`, install boto3, and run `python examples/trading_service.py`.
"""

import argparse
import os
import uuid
from dataclasses import dataclass
from typing import Any

import boto3

WALLET = "#wallet"
# The reason for a refusal, by the index of the action whose condition failed.
REFUSAL_REASONS = [
    "the seller does not have the item",
    "the buyer already has the item",
    "the buyer has too little gold",
    "the seller has no wallet",
]


@dataclass(frozen=True)
class Trade:
    """An order. The caller chooses `trade_id` once and uses it for every retry."""

    trade_id: str
    seller: str
    buyer: str
    item_id: str
    price: int


class TradingService:
    """Keeps a player's wallet and items under one partition key."""

    def __init__(self, table: Any) -> None:
        self.table = table

    def add_player(self, player: str, gold: int, item_ids: list[str]) -> None:
        """Creates a wallet and an inventory."""
        self.table.put_item(Item={"player": player, "item_id": WALLET, "gold": gold})
        for item_id in item_ids:
            self.table.put_item(Item={"player": player, "item_id": item_id})

    def execute_trade(self, trade: Trade) -> str:
        """Returns the outcome. After a timeout, call it again within ten minutes: the token prevents a second trade."""
        client, name = self.table.meta.client, self.table.name
        sold_item, bought_item = ({"player": owner, "item_id": trade.item_id} for owner in (trade.seller, trade.buyer))
        actions = [
            {"Delete": {"TableName": name, "Key": sold_item, "ConditionExpression": "attribute_exists(player)"}},
            {"Put": {"TableName": name, "Item": bought_item, "ConditionExpression": "attribute_not_exists(player)"}},
            self.build_payment(trade.buyer, -trade.price),
            self.build_payment(trade.seller, trade.price),
        ]
        try:
            client.transact_write_items(TransactItems=actions, ClientRequestToken=trade.trade_id)
        except client.exceptions.TransactionCanceledException as error:
            codes = [reason["Code"] for reason in error.response["CancellationReasons"]]
            return REFUSAL_REASONS[codes.index("ConditionalCheckFailed")]
        return "completed"

    def build_payment(self, player: str, amount: int) -> dict[str, Any]:
        """Returns an action that adds `amount` to a wallet unless the balance would become negative."""
        return {
            "Update": {
                "TableName": self.table.name,
                "Key": {"player": player, "item_id": WALLET},
                "UpdateExpression": "ADD gold :amount",
                "ConditionExpression": "gold >= :minimum",
                "ExpressionAttributeValues": {":amount": amount, ":minimum": -amount},
            }
        }

    def describe_player(self, player: str) -> str:
        """Returns the balance and the first page of the inventory. The wallet's key sorts first."""
        query = {"KeyConditionExpression": "player = :player", "ExpressionAttributeValues": {":player": player}}
        wallet, *items = self.table.query(**query)["Items"]
        return f"{player}: {wallet['gold']} gold, items {[item['item_id'] for item in items]}"


def main() -> None:
    """Plays three trades in a temporary table."""
    parser = argparse.ArgumentParser(description=__doc__)
    endpoint = os.environ.get("AWS_ENDPOINT_URL_DYNAMODB") or os.environ.get("AWS_ENDPOINT_URL")
    parser.add_argument("--endpoint", default=endpoint or "http://127.0.0.1:8000", help="overrides AWS_ENDPOINT_URL")
    parser.add_argument("--use-aws-credentials", action="store_true", help="sign with your configured access key")
    options = parser.parse_args()
    # A cluster on loopback accepts any access key unless it has a credentials file.
    key = None if options.use_aws_credentials else "local"
    session = boto3.Session(aws_access_key_id=key, aws_secret_access_key=key, region_name="us-east-1")
    table = session.resource("dynamodb", endpoint_url=options.endpoint).create_table(
        TableName=f"trading-{uuid.uuid4()}",
        BillingMode="PAY_PER_REQUEST",
        KeySchema=[{"AttributeName": "player", "KeyType": "HASH"}, {"AttributeName": "item_id", "KeyType": "RANGE"}],
        AttributeDefinitions=[{"AttributeName": name, "AttributeType": "S"} for name in ("player", "item_id")],
    )
    try:
        service = TradingService(table)
        inventories = {"ada": ["sword"], "bob": [], "eve": []}
        for player, item_ids in inventories.items():
            service.add_player(player, 100, item_ids)
        trade = Trade(str(uuid.uuid4()), seller="ada", buyer="bob", item_id="sword", price=30)
        print("bob buys the sword:", service.execute_trade(trade))
        print("the same trade again:", service.execute_trade(trade))
        late_trade = Trade(str(uuid.uuid4()), seller="ada", buyer="eve", item_id="sword", price=40)
        print("eve buys the same sword:", service.execute_trade(late_trade))
        for player in inventories:
            print(service.describe_player(player))
    finally:
        table.delete()


if __name__ == "__main__":
    main()
