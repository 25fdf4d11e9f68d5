"""PynamoDB's models, optimistic locking, batches, transactions and indexes."""

from datetime import timedelta

import pytest
from pynamodb import attributes, indexes
from pynamodb.connection import Connection
from pynamodb.exceptions import PutError, TransactWriteError
from pynamodb.models import Model
from pynamodb.transactions import TransactGet, TransactWrite


@pytest.fixture
def model(cluster, table_name):
    class Possession(Model):
        Meta = type("Meta", (), {"table_name": table_name, "host": cluster.endpoints[1], "region": "us-east-1"})
        owner = attributes.UnicodeAttribute(hash_key=True)
        slot = attributes.NumberAttribute(range_key=True)
        quantity = attributes.NumberAttribute(default=1)
        labels = attributes.UnicodeSetAttribute(null=True)
        expires = attributes.TTLAttribute(null=True)
        version = attributes.VersionAttribute()

    assert not Possession.exists()
    Possession.create_table(billing_mode="PAY_PER_REQUEST", wait=True)
    yield Possession
    Possession.delete_table()


def test_version_attribute_detects_a_stale_write(model):
    model("ada", 1, labels={"rare"}, expires=timedelta(days=1)).save()
    current, stale = model.get("ada", 1), model.get("ada", 1)
    current.update([model.quantity.add(2), model.labels.add({"bound"}), model.expires.remove()])
    assert (current.quantity, current.labels, current.expires, current.version) == (3, {"rare", "bound"}, None, 2)
    with pytest.raises(PutError, match="ConditionalCheckFailed"):
        stale.save()
    current.delete()
    with pytest.raises(model.DoesNotExist):
        model.get("ada", 1)


def test_batches_queries_and_scans(model):
    with model.batch_write() as batch:
        for slot in range(60):
            batch.save(model("ada", slot, quantity=slot % 3))
    results = model.query("ada", model.slot >= 50, filter_condition=model.quantity == 0, page_size=4)
    assert [possession.slot for possession in results] == [51, 54, 57]
    assert model.count("ada") == len(list(model.scan(page_size=25))) == 60
    assert {possession.slot for possession in model.batch_get([("ada", 1), ("ada", 2), ("bob", 1)])} == {1, 2}


def test_transactions(cluster, model):
    connection = Connection(host=cluster.endpoints[2], region="us-east-1")
    sword = model("ada", 1)
    sword.save()
    with TransactWrite(connection=connection) as transaction:
        transaction.delete(sword)
        transaction.save(model("bob", 1))
    with pytest.raises(TransactWriteError) as error, TransactWrite(connection=connection) as transaction:
        transaction.condition_check(model, "ada", 1, condition=model.owner.exists())
        transaction.save(model("eve", 1))
    assert [reason and reason.code for reason in error.value.cancellation_reasons] == ["ConditionalCheckFailed", None]

    with TransactGet(connection=connection) as transaction:
        found, missing = transaction.get(model, "bob", 1), transaction.get(model, "eve", 1)
    assert found.get().owner == "bob"
    with pytest.raises(model.DoesNotExist):
        missing.get()


def test_global_and_local_indexes(cluster, table_name):
    class KindIndex(indexes.GlobalSecondaryIndex):
        Meta = type(
            "Meta",
            (),
            {
                "index_name": "by_kind",
                "projection": indexes.AllProjection(),
                "read_capacity_units": 2,
                "write_capacity_units": 1,
            },
        )
        kind = attributes.UnicodeAttribute(hash_key=True)
        price = attributes.NumberAttribute(range_key=True)

    class PriceIndex(indexes.LocalSecondaryIndex):
        Meta = type("Meta", (), {"index_name": "by_price", "projection": indexes.KeysOnlyProjection()})
        seller = attributes.UnicodeAttribute(hash_key=True)
        price = attributes.NumberAttribute(range_key=True)

    class Offer(Model):
        Meta = type("Meta", (), {"table_name": table_name, "host": cluster.endpoints[1], "region": "us-east-1"})
        seller = attributes.UnicodeAttribute(hash_key=True)
        slot = attributes.NumberAttribute(range_key=True)
        kind = attributes.UnicodeAttribute()
        price = attributes.NumberAttribute()
        by_kind = KindIndex()
        by_price = PriceIndex()

    Offer.create_table(read_capacity_units=1, write_capacity_units=1, wait=True)
    for slot in range(10):
        Offer("ada", slot, kind=["sword", "shield"][slot % 2], price=100 - slot).save()
    offers = Offer.by_kind.query("sword", Offer.price < 99, consistent_read=True, page_size=2)
    assert [offer.slot for offer in offers] == [8, 6, 4, 2]
    assert [offer.slot for offer in Offer.by_price.query("ada", consistent_read=True, limit=2)] == [9, 8]
    assert (Offer.by_kind.count("shield"), len(list(Offer.by_kind.scan(page_size=3)))) == (5, 10)
    assert Offer.describe_table()["GlobalSecondaryIndexes"][0]["ProvisionedThroughput"]["ReadCapacityUnits"] == 2
    Offer.delete_table()
