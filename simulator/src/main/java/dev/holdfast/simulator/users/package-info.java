/** Larkfield's outside world: buyers, watchers, account holders and the payment provider. */
package dev.holdfast.simulator.users;
