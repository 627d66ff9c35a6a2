package dev.holdfast.bench.load;

import dev.holdfast.bench.plan.Plan;
import dev.holdfast.bench.plan.ShowNames;
import dev.holdfast.bench.record.RunClock;
import java.net.URI;
import java.util.List;
import java.util.Map;

/**
 * What every process knows before the run begins.
 *
 * @param checked the nodes that buyers avoid while they are busy, each with its admin address
 */
public record Setup(
    Plan plan,
    ClientSettings client,
    ShowNames names,
    List<URI> nodes,
    Map<URI, URI> checked,
    int worker,
    RunClock clock) {}
