# `make demo`, `make test` and `make dist` each install what they lack, and say so first.
TARGET_DIRECTORY := $(or $(CARGO_TARGET_DIR),target)
COPPICE := $(TARGET_DIRECTORY)/release/coppice
SHELL_SCRIPTS = $(shell grep -rlIE '^.!/(usr/)?bin/(env )?(ba)?sh' .ci scripts packaging tests \
	--exclude-dir=.venv --exclude-dir=node_modules)

.PHONY: build optimized demo test lint dist data-archive clean

build:
	@scripts/install-dependencies build
	cargo build --release

demo: build
	$(COPPICE) demo

# RocksDB takes 35 CPU-minutes to compile for each profile, so clippy and the tests link the release build's archive.
test:
	@scripts/install-dependencies test
	cargo fetch --locked
	$(MAKE) --no-print-directory build lint
	scripts/with-rocksdb cargo test --workspace --no-fail-fast
	tests/clients/run $(abspath $(COPPICE))
	tests/console/run $(abspath $(COPPICE))
	tests/promises/run $(abspath $(COPPICE))
	tests/fleet/run $(abspath $(COPPICE))
	packaging/build-archive $(COPPICE) $(TARGET_DIRECTORY)/dist

lint:
	cargo fmt --all --check
	shellcheck $(SHELL_SCRIPTS)
	scripts/lint-python
	scripts/with-rocksdb cargo clippy --workspace --all-targets -- -D warnings

optimized: build
	scripts/build-optimized

dist: optimized
	packaging/build-archive $(TARGET_DIRECTORY)/optimized/coppice dist

# Saves a data directory of this build for the tests of later builds; see docs/internals/formats.md.
VERSION = $(shell sed -n 's/^version = "\(.*\)"/\1/p' Cargo.toml)
FORMAT_VERSION = $(shell sed -n 's/^const FORMAT_VERSION: u32 = \(.*\);/\1/p' crates/storage/src/checkpoint.rs)

data-archive:
	COPPICE_TEST_ARCHIVE_OUTPUT=$(abspath crates/coppicedb/tests/data)/coppice-$(VERSION)-format-$(FORMAT_VERSION).tar.gz \
		scripts/with-rocksdb cargo test --workspace --test process test_generated_data_directory

clean:
	cargo clean
	rm -rf dist
