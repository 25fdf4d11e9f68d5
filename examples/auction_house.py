"""An auction house with boto3: one table, and two indexes that answer what its primary key cannot.

Start a cluster with `coppice cluster --data-dir data`, install boto3, and run `python examples/auction_house.py`.
"""

import argparse
import os
import uuid
from typing import Any

import boto3
from boto3.dynamodb.conditions import Key

WALLET = "#wallet"


def build_key_schema(hash_name: str, sort_name: str) -> list[dict[str, str]]:
    return [{"AttributeName": hash_name, "KeyType": "HASH"}, {"AttributeName": sort_name, "KeyType": "RANGE"}]


def create_table(resource: Any) -> Any:
    """Creates the table of all wallets and items. An item is on sale while it has a `price`."""
    types = {"player": "S", "item_id": "S", "kind": "S", "price": "N"}
    indexes = {"offers": ("kind", "price"), "owners": ("item_id", "player")}
    return resource.create_table(
        TableName=f"auctions-{uuid.uuid4()}",
        BillingMode="PAY_PER_REQUEST",
        KeySchema=build_key_schema("player", "item_id"),
        AttributeDefinitions=[{"AttributeName": name, "AttributeType": type_name} for name, type_name in types.items()],
        GlobalSecondaryIndexes=[
            {"IndexName": name, "KeySchema": build_key_schema(*keys), "Projection": {"ProjectionType": "KEYS_ONLY"}}
            for name, keys in indexes.items()
        ],
    )


class AuctionHouse:
    """The index `offers` is sparse: it has only the items with a `price`, the cheapest first."""

    def __init__(self, table: Any) -> None:
        self.table = table

    def add_player(self, player: str, gold: int, kinds_by_item_id: dict[str, str]) -> None:
        self.table.put_item(Item={"player": player, "item_id": WALLET, "gold": gold})
        for item_id, kind in kinds_by_item_id.items():
            self.table.put_item(Item={"player": player, "item_id": item_id, "kind": kind})

    def offer_item(self, seller: str, item_id: str, price: int) -> None:
        self.table.update_item(
            Key={"player": seller, "item_id": item_id},
            UpdateExpression="SET price = :price",
            ConditionExpression="attribute_exists(kind)",
            ExpressionAttributeValues={":price": price},
        )

    def list_offers(self, kind: str, max_price: int) -> list[dict[str, Any]]:
        """Returns the ten cheapest offers. With `ConsistentRead`, a seller sees an offer as soon as it is made."""
        condition = Key("kind").eq(kind) & Key("price").lte(max_price)
        page = self.table.query(IndexName="offers", KeyConditionExpression=condition, Limit=10, ConsistentRead=True)
        return list(page["Items"])

    def find_owner(self, item_id: str) -> str:
        page = self.table.query(
            IndexName="owners", KeyConditionExpression=Key("item_id").eq(item_id), ConsistentRead=True
        )
        return str(page["Items"][0]["player"])

    def buy_offer(self, buyer: str, offer: dict[str, Any]) -> bool:
        """Returns whether the purchase succeeded. An offer can be outdated, so the transaction checks the item."""
        client, item_id = self.table.meta.client, offer["item_id"]
        common = {"TableName": self.table.name, "ExpressionAttributeValues": {":price": offer["price"]}}
        sold_item = {"Key": {"player": offer["player"], "item_id": item_id}, "ConditionExpression": "price = :price"}
        bought_item = {"player": buyer, "item_id": item_id, "kind": offer["kind"]}
        debit = {"UpdateExpression": "SET gold = gold - :price", "ConditionExpression": "gold >= :price"}
        credit = {"UpdateExpression": "ADD gold :price"}
        try:
            client.transact_write_items(
                TransactItems=[
                    {"Delete": common | sold_item},
                    {"Put": {"TableName": self.table.name, "Item": bought_item}},
                    {"Update": common | debit | {"Key": {"player": buyer, "item_id": WALLET}}},
                    {"Update": common | credit | {"Key": {"player": offer["player"], "item_id": WALLET}}},
                ]
            )
        except client.exceptions.TransactionCanceledException:
            return False
        return True


def format_offers(offers: list[dict[str, Any]]) -> str:
    return ", ".join(f"{offer['item_id']} for {offer['price']}" for offer in offers)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    endpoint = os.environ.get("AWS_ENDPOINT_URL_DYNAMODB") or os.environ.get("AWS_ENDPOINT_URL")
    parser.add_argument("--endpoint", default=endpoint or "http://127.0.0.1:8000", help="overrides AWS_ENDPOINT_URL")
    parser.add_argument("--use-aws-credentials", action="store_true", help="sign with your configured access key")
    options = parser.parse_args()
    # A cluster on loopback accepts any access key unless it has a credentials file.
    key = None if options.use_aws_credentials else "local"
    session = boto3.Session(aws_access_key_id=key, aws_secret_access_key=key, region_name="us-east-1")
    table = create_table(session.resource("dynamodb", endpoint_url=options.endpoint))
    try:
        house = AuctionHouse(table)
        house.add_player("ada", 0, {"sabre": "sword", "rapier": "sword", "katana": "sword", "buckler": "shield"})
        for player in ("bob", "eve"):
            house.add_player(player, 100, {})
        for item_id, price in {"sabre": 40, "rapier": 25, "katana": 500, "buckler": 10}.items():
            house.offer_item("ada", item_id, price)
        offers = house.list_offers("sword", max_price=100)
        print("swords:", format_offers(offers))
        for player in ("bob", "eve"):
            print(f"{player} buys the {offers[0]['item_id']}:", house.buy_offer(player, offers[0]))
        print("swords:", format_offers(house.list_offers("sword", max_price=100)))
        print("the rapier belongs to", house.find_owner("rapier"))
    finally:
        table.delete()


if __name__ == "__main__":
    main()
