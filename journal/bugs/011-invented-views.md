# An upgraded relay invented a view

**Fixed.** A relay shows an owner's view only if that has every component of the relay's own. Otherwise it sends its watchers away, and answers new ones with 503.

**How it showed.** A new jar added the price to a view. During the rolling upgrade, the upgraded node showed `price: 0` where 500 was stored. Neither jar makes that view.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**The cause.** The relay read the owner's view by the rule for stored values, which fills in defaults. It did the same with changes.

**The fix.** `Subscription` compares the schemas before it takes a view (`Schema.isCoveredBy`). A change that lacks a component is not shown, and watchers get the whole view
in its place. A relay still leaves out the components that it does not know. A feed whose types cannot be stored is now refused when its path is declared.

**The test.** `OtherSchemasTest`.

**The cost.** While an upgrade adds or removes a component of a view, some nodes cannot serve some objects' watchers, who must find another node.
If it both adds and removes, only nodes with the owner's jar can. Larkfield's view is an array of bytes, and is not affected.

**Review.** The outside script passes. Leaving out a component of a change could still mislead a listener, so such a change now [comes as a whole view](another-builds-changes.md).
