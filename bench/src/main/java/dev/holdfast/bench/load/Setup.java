package dev.holdfast.bench.load;

import dev.holdfast.bench.plan.Plan;
import dev.holdfast.bench.plan.ShowNames;
import dev.holdfast.bench.record.RunClock;
import java.net.URI;
import java.util.List;

/** What every process knows before the run begins. */
public record Setup(
    Plan plan,
    ClientSettings client,
    ShowNames names,
    List<URI> nodes,
    int worker,
    RunClock clock) {}
