# Which steps of .ci/step wait for which. See journal/ci-side-by-side.md.
# A step also runs after one that failed, so that one run shows every failure.

.PHONY: all
all: ${shell grep -oP '^  \K[a-z-]+(?=\))' .ci/step}

ifeq ($(MAKECMDGOALS),)
# These keep every core busy, so no cluster starts until they have ended.
BUSY := lint simulated simulator
simulator: build

# As many clusters at once as there are slots. These two share a copy of the checkout with `simulated`.
clusters: $(BUSY)
slow-clusters: clusters

# Mostly waiting for elections. These two share another copy.
slow-modules: modules

# Small clusters, from the checkout itself.
typescript: $(BUSY)
python: typescript
engines: python
kafka: engines
release: kafka
endif

%::
	echo '-- $@ has started'
	.ci/logged $@

# Otherwise make would take this file for a step.
.ci/order.mk: ;
