//! Cluster map, table catalog and placement planner.
