package dev.holdfast.bench.team;

import java.net.URI;
import java.util.List;
import java.util.Map;

/** What the first worker knows and the others cannot: the run's shows and the nodes' addresses. */
public record Briefing(String showPrefix, List<URI> nodes, Map<URI, URI> admins, String plan) {}
