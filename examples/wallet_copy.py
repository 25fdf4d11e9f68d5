"""Keeps a copy of all wallets from a stream, and applies whole trades, so that its gold is conserved at every step.

Start a cluster with `coppice cluster --data-dir data`, install boto3, and run `python examples/wallet_copy.py`.
"""

import argparse
import math
import os
import random
import time
import uuid
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

import boto3

Record = dict[str, Any]
Shard = dict[str, Any]

PLAYERS = ["ada", "bob", "eve", "kim", "max"]
INITIAL_GOLD = 100
TRADE_COUNT = 200
POLL_INTERVAL_SECONDS = 0.1


@dataclass
class OpenShard:
    """A shard that is being read. All its records with a commit timestamp up to `resolved` have been returned."""

    iterator: str
    resolved: int = 0


class TransactionReader:
    """Reads a stream's records from its oldest listed shards, and groups them by transaction in commit order."""

    def __init__(self, client: Any, stream_arn: str) -> None:
        self.client, self.stream_arn = client, stream_arn
        self.pending_transactions: dict[tuple[int, str], list[Record]] = defaultdict(list)
        shards = self.list_shards()
        if not shards:
            raise RuntimeError(f"stream_arn={stream_arn} has no shard yet; wait until its table is ACTIVE")
        self.open_shards = self.start_shards(
            [shard for shard in shards.values() if shard.get("ParentShardId") not in shards]
        )

    def list_shards(self) -> dict[str, Shard]:
        """Returns the shards that have not expired, by their ids."""
        shards: dict[str, Shard] = {}
        page = {"StreamArn": self.stream_arn}
        while True:
            description = self.client.describe_stream(**page)["StreamDescription"]
            shards |= {shard["ShardId"]: shard for shard in description["Shards"]}
            if "LastEvaluatedShardId" not in description:
                return shards
            page["ExclusiveStartShardId"] = description["LastEvaluatedShardId"]

    def start_shards(self, shards: list[Shard]) -> dict[str, OpenShard]:
        """Opens each of `shards` at its first record. That fails if one of their records has expired."""
        open_shards = {}
        for shard in shards:
            response = self.client.get_shard_iterator(
                StreamArn=self.stream_arn,
                ShardId=shard["ShardId"],
                ShardIteratorType="AT_SEQUENCE_NUMBER",
                SequenceNumber=shard["SequenceNumberRange"]["StartingSequenceNumber"],
            )
            open_shards[shard["ShardId"]] = OpenShard(response["ShardIterator"])
        return open_shards

    def read_page(self, shard_id: str) -> None:
        """Buffers the next records of a shard. At its end, it opens the children. An error changes nothing."""
        page = self.client.get_records(ShardIterator=self.open_shards[shard_id].iterator)
        if iterator := page.get("NextShardIterator"):
            self.open_shards[shard_id] = OpenShard(iterator, resolved=int(iterator.split("|")[0]))
        else:
            shards = self.list_shards()
            children = [shard for shard in shards.values() if shard.get("ParentShardId") == shard_id]
            if not children and shard_id not in shards:
                raise RuntimeError(f"the children of shard_id={shard_id} have expired")
            self.open_shards |= self.start_shards(children)
            del self.open_shards[shard_id]
        for record in page["Records"]:
            commit_timestamp, transaction_id, sequence_number = record["eventID"].split("-")
            group_id = sequence_number if transaction_id == "0" else transaction_id
            self.pending_transactions[int(commit_timestamp), group_id].append(record)

    def poll_transactions(self) -> Iterator[list[Record]]:
        """Reads a page of each shard, and yields the transactions that all shards have passed."""
        for shard_id in list(self.open_shards):
            self.read_page(shard_id)
        # Once the last shard of a disabled stream has ended, no record can follow.
        resolved = min((shard.resolved for shard in self.open_shards.values()), default=math.inf)
        for key in sorted(key for key in self.pending_transactions if key[0] <= resolved):
            yield self.pending_transactions.pop(key)


def get_gold(record: Record, image_name: str) -> int:
    """Returns the gold in the old or the new image of a record, or 0 if the wallet did not exist."""
    image = record["dynamodb"].get(image_name)
    return int(image["gold"]["N"]) if image else 0


def apply_transaction(wallets: Counter[str], records: list[Record]) -> None:
    """Adds the difference of each record's images to its wallet."""
    for record in records:
        player = record["dynamodb"]["Keys"]["player"]["S"]
        wallets[player] += get_gold(record, "NewImage") - get_gold(record, "OldImage")


def add_gold(client: Any, table_name: str, amounts: dict[str, int]) -> None:
    """Changes several wallets in one transaction."""
    updates = [
        {
            "TableName": table_name,
            "Key": {"player": {"S": player}},
            "UpdateExpression": "ADD gold :amount",
            "ExpressionAttributeValues": {":amount": {"N": str(amount)}},
        }
        for player, amount in amounts.items()
    ]
    client.transact_write_items(TransactItems=[{"Update": update} for update in updates])


def main() -> None:
    """Plays concurrent trades in a temporary table, and follows them in its stream."""
    parser = argparse.ArgumentParser(description=__doc__)
    endpoint = os.environ.get("AWS_ENDPOINT_URL_DYNAMODB") or os.environ.get("AWS_ENDPOINT_URL")
    parser.add_argument("--endpoint", default=endpoint or "http://127.0.0.1:8000", help="overrides AWS_ENDPOINT_URL")
    parser.add_argument("--use-aws-credentials", action="store_true", help="sign with your configured access key")
    options = parser.parse_args()
    # A cluster on loopback accepts any access key unless it has a credentials file.
    key = None if options.use_aws_credentials else "local"
    session = boto3.Session(aws_access_key_id=key, aws_secret_access_key=key, region_name="us-east-1")
    client, table_name = session.client("dynamodb", endpoint_url=options.endpoint), f"wallets-{uuid.uuid4()}"
    stream_arn = client.create_table(
        TableName=table_name,
        BillingMode="PAY_PER_REQUEST",
        KeySchema=[{"AttributeName": "player", "KeyType": "HASH"}],
        AttributeDefinitions=[{"AttributeName": "player", "AttributeType": "S"}],
        StreamSpecification={"StreamEnabled": True, "StreamViewType": "NEW_AND_OLD_IMAGES"},
    )["TableDescription"]["LatestStreamArn"]
    try:
        add_gold(client, table_name, dict.fromkeys(PLAYERS, INITIAL_GOLD))
        reader = TransactionReader(session.client("dynamodbstreams", endpoint_url=options.endpoint), stream_arn)
        wallets: Counter[str] = Counter()
        totals: list[int] = []
        with ThreadPoolExecutor(8) as executor:
            payments = [dict(zip(random.sample(PLAYERS, 2), (-7, 7), strict=True)) for _ in range(TRADE_COUNT)]
            trades = [executor.submit(add_gold, client, table_name, amounts) for amounts in payments]
            while len(totals) <= TRADE_COUNT:
                for records in reader.poll_transactions():
                    apply_transaction(wallets, records)
                    totals.append(wallets.total())
                for trade in trades:
                    if trade.done():
                        trade.result()
                time.sleep(POLL_INTERVAL_SECONDS)
        items = client.scan(TableName=table_name)["Items"]
        print(f"applied {len(totals) - 1} trades; the copy's gold after each was {set(totals)}")
        table_wallets = Counter({item["player"]["S"]: int(item["gold"]["N"]) for item in items})
        print("the copy equals the table:", wallets == table_wallets)
    finally:
        client.delete_table(TableName=table_name)


if __name__ == "__main__":
    main()
