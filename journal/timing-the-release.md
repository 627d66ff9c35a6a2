# Timing the release

## Traffic that nobody tuned for

Five seeds for `bench sale --vary` were drawn with `shuf`, and written here before any was run: 561621 619078 459793 769821 889722.
