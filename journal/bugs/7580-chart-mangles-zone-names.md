# The Helm chart mangles numeric and capitalized zones

## Symptom

`--set 'zones={1,2,3}'` rendered `--join=db-%!s(int64=1)-0...` and a number as a node selector. A zone such as `PHX-AD-1` became part of a StatefulSet's name, where Kubernetes allows no capitals.

## Cause

The chart used a zone's value both as a label and as a part of a DNS name, and its test had only the zones `a`, `b` and `c`.

## Fix

Zones are converted to strings, and names use a lower-case form. Names that were valid do not change, except for zones with a dot. `test_pod_names_are_dns_labels_for_numeric_and_capitalized_zones` covers both cases.
