DATA_DIR ?= data
PYTHON_BIN := .venv/bin
SUDO := $(if $(filter 0,$(shell id -u)),,sudo)

.PHONY: build run test lint package system-packages

build: system-packages
	cargo build --release --locked

run: build
	target/release/groupstore cluster up --data-dir $(DATA_DIR)

test: build .venv/installed
	cargo test --release --locked --workspace
	$(PYTHON_BIN)/pytest

lint: system-packages .venv/installed
	cargo fmt --all --check
	cargo clippy --release --locked --workspace --all-targets -- -D warnings
	$(PYTHON_BIN)/ruff format --check
	$(PYTHON_BIN)/ruff check
	$(PYTHON_BIN)/mypy

package: build
	packaging/build-deb.sh target/release/groupstore target/debian

# RocksDB needs a C++ compiler and libclang.
system-packages:
	@(command -v c++ && /sbin/ldconfig -p | grep 'libclang[-.0-9]*so' && python3 -c 'import ensurepip') >/dev/null || \
		($(SUDO) apt-get update && $(SUDO) apt-get install -y g++ libclang-dev python3-venv)

.venv/installed: requirements-dev.txt | system-packages
	python3 -m venv .venv
	$(PYTHON_BIN)/pip install --quiet -r $<
	touch $@
