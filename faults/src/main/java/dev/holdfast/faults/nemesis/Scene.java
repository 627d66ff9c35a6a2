package dev.holdfast.faults.nemesis;

import dev.holdfast.faults.cluster.Cluster;
import dev.holdfast.faults.cluster.Shim;
import dev.holdfast.faults.history.Recorder;
import dev.holdfast.faults.http.Provider;
import dev.holdfast.faults.load.Load;
import org.jspecify.annotations.Nullable;

/** All that faults act on. The shim is missing on a machine that cannot build it. */
public record Scene(
    Cluster cluster, @Nullable Shim shim, Provider provider, Load load, Recorder recorder) {}
