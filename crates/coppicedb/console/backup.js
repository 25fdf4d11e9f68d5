// What the header shows of the backup.
/** @import { BackupStatus } from "./types.js" */

/**
 * Formats a time as `coppice restore --time` takes it.
 * @param {number} unixSeconds
 */
const formatUtcTime = (unixSeconds) => new Date(unixSeconds * 1000).toISOString().replace(".000", "");

/**
 * Returns the operator's warnings about a running backup.
 * @param {BackupStatus | null | undefined} backup
 */
export function listBackupProblems(backup) {
  if (!backup?.is_running) return [];
  return [
    ...(backup.problem === null ? [] : [`The backup is not advancing: ${backup.problem}`]),
    ...(backup.deletion_problem === null ? [] : [`Expired backups are not deleted: ${backup.deletion_problem}`]),
    ...(backup.is_unconfirmed ? ["The backup has an unconfirmed new history; see `coppice backup status`."] : []),
  ];
}

/**
 * Returns the label, value and tone of each card of the backup. `backup` is null if the node could not read its state.
 * @param {BackupStatus | null | undefined} backup
 */
export function listBackupCards(backup) {
  if (backup === null) return [["Backup", "unknown", "warning"]];
  if (backup === undefined || backup.destination === null) return [];
  const { is_running: isRunning, latest_restorable_time: time, gaps } = backup;
  const noTimeText = isRunning ? "first scan" : "nothing";
  const tone = isRunning && backup.problem === null ? "" : "warning";
  const label = isRunning ? "Restorable to" : "Backup stopped, restorable to";
  const cards = [[label, time === null ? noTimeText : formatUtcTime(time), `time ${tone}`]];
  const gap = gaps.at(-1);
  if (gap) cards.push(["Latest gap of the backup ends", formatUtcTime(gap.end), "time warning"]);
  return cards;
}
