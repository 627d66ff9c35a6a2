/**
 * A ZooKeeper ensemble for those who have none, whose members keep rule D6: one that cannot show
 * that its disk is current has no vote until it has caught up. Start at {@link
 * dev.holdfast.coordinator.ensemble.EnsembleMember}.
 */
package dev.holdfast.coordinator.ensemble;
