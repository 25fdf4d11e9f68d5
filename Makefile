# `make demo`, `make check`, `make test` and `make dist` each install what they lack, and say so first.
TARGET_DIRECTORY := $(or $(CARGO_TARGET_DIR),target)
DIST_DIRECTORY := dist
COPPICE := $(TARGET_DIRECTORY)/release/coppice
SHELL_SCRIPTS = $(shell grep -rlIE '^.!/(usr/)?bin/(env )?(ba)?sh' .ci scripts packaging tests \
	--exclude-dir=.venv --exclude-dir=node_modules)

.PHONY: build optimized demo check test test-dependencies dist data-archive format-snapshot clean
.PHONY: lint lint-sources lint-format lint-shell lint-python lint-links clippy

build:
	@scripts/install-dependencies build
	cargo build --release

demo: build
	$(COPPICE) demo

# `check` is the quick subset of `test`; see docs/internals/testing.md.
check test: test-dependencies
	scripts/run-stages $@

test-dependencies:
	@scripts/install-dependencies test
	cargo fetch --locked

lint: lint-sources clippy

lint-sources: lint-format lint-shell lint-python lint-links

lint-format:
	cargo fmt --all --check

lint-shell:
	shellcheck $(SHELL_SCRIPTS)

lint-python:
	scripts/lint-python

lint-links:
	scripts/check-links

clippy:
	cargo clippy --workspace --all-targets -- -D warnings
	cargo clippy --package coppicedb-controller --features next-version -- -D warnings

optimized:
	@scripts/install-dependencies build
	scripts/build-optimized

dist: optimized
	packaging/build-archive $(TARGET_DIRECTORY)/optimized/coppice "$(DIST_DIRECTORY)"

# Saves a data directory of this build for the tests of later builds; see docs/internals/formats.md.
VERSION = $(shell sed -n 's/^version = "\(.*\)"/\1/p' Cargo.toml)
FORMAT_VERSION = $(shell sed -n 's/^pub const LATEST_FORMAT_VERSION: u32 = \(.*\);/\1/p' crates/storage/src/storage/format_version.rs)

data-archive:
	COPPICE_TEST_ARCHIVE_OUTPUT=$(abspath crates/coppicedb/tests/data)/coppice-$(VERSION)-format-$(FORMAT_VERSION).tar.gz \
		cargo test --workspace --test process test_generated_data_directory

format-snapshot:
	COPPICE_TEST_WRITE_SNAPSHOT=1 cargo test -p coppicedb-storage --test format_snapshots

clean:
	cargo clean
	rm -rf dist
