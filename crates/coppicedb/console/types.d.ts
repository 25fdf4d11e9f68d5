// The fields of the admin API that the console reads. crates/controller/src/admin/types.rs defines them.

export interface AccessKey {
  id: string;
  secret: string;
}
export interface Rates {
  write_rate: number;
  read_rate: number;
}
export interface LeafTotals extends Rates {
  leaf_count: number;
  size_bytes: number;
}
export interface PartialAnswer {
  unavailable_groups: number[];
}

export interface NodeStatus extends LeafTotals {
  id: number;
  api_url: string;
  zone: string;
  up: boolean;
  is_gateway_only: boolean;
  state: "up" | "down" | "draining" | "removed";
  degradation?: "cpu" | "disk" | "network";
  leader_count: number;
  replica_count: number;
  disk_capacity_bytes: number;
  disk_free_bytes: number;
}

export type GroupHealth = "healthy" | "moving" | "colocated" | "under_replicated" | "unavailable";

export interface GroupStatus {
  id: number;
  health: GroupHealth;
  members: number[];
  healthy_members: number[];
  waiting_for: number[];
}

export interface BackupStatus {
  is_running: boolean;
  destination: string | null;
  latest_restorable_time: number | null;
  gaps: { end: number }[];
  problem: string | null;
  deletion_problem: string | null;
  is_unconfirmed: boolean;
}

export interface IndexStatus {
  table: string;
  name: string;
  backfill_progress: number | null;
  lag_ms: number;
  backlog_bytes: number;
}

export interface ClusterStatus extends LeafTotals {
  is_controller_available: boolean;
  under_replicated_group_count: number;
  unavailable_group_count: number;
  in_doubt_transaction_count: number;
  migration_count: number;
  nodes: NodeStatus[];
  groups: GroupStatus[];
  tables: string[];
  indexes?: IndexStatus[];
  backup?: BackupStatus | null;
  warnings?: string[];
  conflicting_clusters?: string[];
  history_conflicts?: { message: string }[];
  blocked_moves?: { message: string }[];
}

export interface TreePartition extends Rates {
  id: number;
  group_id: number;
  start_fraction: number;
  hash_key?: string;
  migrating_to?: number;
}

export interface TreeSummary extends PartialAnswer {
  leaf_count: number;
  range_leaf_count: number;
  is_complete: boolean;
  buckets: LeafTotals[];
  busiest_leaves: TreePartition[];
}

export interface OutlineRow extends LeafTotals {
  id: string;
  level: number;
  kind: "hash_range" | "hash_key" | "sort_range" | "leaf";
  is_expanded: boolean;
  range_leaf_count: number;
  migration_count: number;
  group_count: number;
  end_fraction: number;
  start_sort_key?: string;
  first_leaf: TreePartition;
}

export interface TreeOutline extends PartialAnswer {
  rows: OutlineRow[];
  is_truncated: boolean;
}
export interface KeyRate extends Rates {
  hash_key: string;
  sort_key?: string;
}
export interface HotKeys extends PartialAnswer {
  hash_keys: KeyRate[];
  items: KeyRate[];
}

export interface RequestSummary {
  request_count: number;
  failure_count: number;
  p99_ms: number;
  max_ms: number;
}

export interface HistorySample {
  unix_seconds: number;
  operations: Record<string, RequestSummary>;
  tables: Record<string, RequestSummary>;
}

export interface HistoryResponse {
  unix_seconds: number;
  samples: HistorySample[];
  events: { unix_seconds: number; message: string }[];
}

export interface Activity extends PartialAnswer {
  in_doubt_transactions: { attempt: string; coordinator: number; age_ms: number; group_ids: number[] }[];
  busiest_table?: string;
  migrations: { table: string; partition_id: number; source: number; destination: number; size_bytes: number }[];
}

/** The response of each operation. */
export interface Responses {
  status: ClusterStatus;
  activity: Activity;
  history: HistoryResponse;
  tree_summary: TreeSummary;
  tree_outline: TreeOutline;
  hot_keys: HotKeys;
}
