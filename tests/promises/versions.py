"""Infers the order of each key's versions, and the version that each observation saw.

A version is the set of writes between two states. It has one write, except for an account, where commuting writes
between two observed states have no visible order.
"""

from history import History, Mutation, Observation
from record import get_key_kind

Versions = list[set[str]]


def order_list_versions(observations: list[Observation]) -> Versions:
    """The final state is the order. Without one, the longest list is."""
    logs = [observation.get_write_ids() for observation in observations]
    final_logs = [log for log, observation in zip(logs, observations, strict=True) if observation.call.is_final]
    order = max(final_logs or logs, key=len, default=[])
    for log, observation in zip(logs, observations, strict=True):
        if log == order[: len(log)]:
            observation.version = len(log)
    return [{write_id} for write_id in order]


def order_account_versions(observations: list[Observation]) -> Versions:
    """The observed sets of writes must form a chain of subsets."""
    versions: Versions = []
    previous_ids: set[str] = set()
    states = [(set(observation.get_write_ids()), observation) for observation in observations]
    for write_ids, observation in sorted(states, key=lambda state: len(state[0])):
        if write_ids > previous_ids:
            versions.append(write_ids - previous_ids)
            previous_ids = write_ids
        if write_ids == previous_ids:
            observation.version = len(versions)
    return versions


def find_deleters(history: History, key: str, applied_ids: set[str]) -> tuple[list[Mutation], list[Mutation]]:
    """Returns the mutations that certainly deleted the object at `key`, and those that may have."""
    certain, possible = [], []
    for write in history.writes_by_key[key].values():
        mutation = history.mutations[write.id]
        if write.kind != "delete":
            continue
        if len(mutation.writes) > 1:
            if mutation.id in applied_ids:
                certain.append(mutation)
        elif mutation.acknowledgment:
            if write.is_conditional or "Attributes" in mutation.acknowledgment.get_result().response:
                certain.append(mutation)
        elif mutation.outcome == "unknown":
            possible.append(mutation)
    return certain, possible


def order_object_versions(history: History, key: str, applied_ids: set[str]) -> Versions:
    """Version 1 is the creation and version 2 the deletion. An absent item can be before the first or after both."""
    observations = history.observations[key]
    creator = history.mutations.get(key.partition("/object-")[2])
    if creator is None or creator.id not in applied_ids:
        for observation in observations:
            observation.version = None if observation.item else 0
        return []
    certain, possible = find_deleters(history, key, applied_ids)
    deleters = certain or possible
    creation_proofs = [observation.call for observation in observations if observation.item]
    if creator.acknowledgment:
        creation_proofs.append(creator.acknowledgment)
    for observation in observations:
        if observation.item:
            observation.version = 1
        elif all(observation.call.is_before(deleter.calls[0]) for deleter in deleters):
            observation.version = 0
        elif any(proof.is_before(observation.call) for proof in creation_proofs):
            observation.version = 2
    if certain or any(observation.version == 2 for observation in observations):
        return [{creator.id}, {deleters[0].id} if len(deleters) == 1 else set()]
    return [{creator.id}]


def order_slot_versions(history: History, key: str, applied_ids: set[str]) -> Versions:
    """One client writes a slot, sequentially, and stops after an unknown outcome. So the order is that of its calls."""
    observations = history.observations[key]
    absent_calls = [observation.call for observation in observations if observation.item is None]
    mutations: list[Mutation] = []
    # The numbers of the versions in which the item is absent.
    absent_numbers = [0]
    for write in history.writes_by_key[key].values():
        mutation = history.mutations[write.id]
        is_unknown_delete = write.kind == "delete" and mutation.outcome == "unknown" and len(mutation.writes) == 1
        creation = mutations[-1].acknowledgment if is_unknown_delete and mutations else None
        if write.id in applied_ids or (creation and any(map(creation.is_before, absent_calls))):
            mutations.append(mutation)
            if write.kind == "delete":
                absent_numbers.append(len(mutations))
    numbers = {mutation.id: number for number, mutation in enumerate(mutations, 1)}

    def has_started(number: int, observation: Observation) -> bool:
        if number == 0:
            return True
        first_call = mutations[number - 1].calls[0]
        return first_call is not observation.call and not observation.call.is_before(first_call)

    for observation in observations:
        if observation.item:
            write_ids = observation.get_write_ids()
            observation.version = numbers.get(write_ids[0]) if len(write_ids) == 1 else None
            continue
        *older_numbers, newest_number = (number for number in absent_numbers if has_started(number, observation))
        # An absent item is the newest absent version, unless the read overlaps the write that ended the one before.
        creation = mutations[older_numbers[-1]].acknowledgment if older_numbers else None
        if not older_numbers or (creation and creation.is_before(observation.call)):
            observation.version = newest_number
    return [{mutation.id} for mutation in mutations]


def order_versions(history: History, applied_ids: set[str]) -> dict[str, Versions]:
    versions = {}
    for key in history.writes_by_key.keys() | history.observations.keys():
        match get_key_kind(key):
            case "list":
                versions[key] = order_list_versions(history.observations[key])
            case "account":
                versions[key] = order_account_versions(history.observations[key])
            case "slot":
                versions[key] = order_slot_versions(history, key, applied_ids)
            case "register":
                # registers.py checks these.
                versions[key] = []
            case _:
                versions[key] = order_object_versions(history, key, applied_ids)
    return versions
