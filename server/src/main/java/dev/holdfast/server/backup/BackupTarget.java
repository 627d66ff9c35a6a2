package dev.holdfast.server.backup;

import dev.holdfast.server.bucket.Location;
import java.time.Duration;

/** Where a node uploads its log, and for how long the backup keeps each moment. */
public record BackupTarget(Location location, Duration retention) {}
