/**
 * Larkfield Seats, a ticketing application. Start at {@link dev.holdfast.larkfield.Larkfield} for
 * the routes, then read {@code Show}.
 */
@NullMarked
package dev.holdfast.larkfield;

import org.jspecify.annotations.NullMarked;
