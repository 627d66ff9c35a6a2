package dev.holdfast.simulator;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * How closely a simulation is observed. None of this changes what happens in it.
 *
 * @param omniscient whether nodes' beliefs and disks are checked, or only what outsiders see
 * @param trace is told the story, line by line
 * @param frames whether the story includes every frame
 */
record Options(boolean omniscient, @Nullable Consumer<String> trace, boolean frames) {}
