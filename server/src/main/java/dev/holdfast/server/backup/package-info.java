/**
 * Backup and restore. {@link dev.holdfast.server.backup.Exports} and {@link
 * dev.holdfast.server.backup.Imports} are a node's side, and {@link
 * dev.holdfast.server.backup.BackupFolder} is what the operator keeps.
 */
package dev.holdfast.server.backup;
