DATA_DIR ?= data
# target/release/groupstore makes the same package in less time, with a slower binary.
PACKAGE_BINARY ?= target/optimized/groupstore
PYTHON_BIN := .venv/bin
JAVASCRIPT_TESTS := tests/s3/javascript
CLIENT_REQUIREMENTS := tests/s3/requirements-clients.txt
BUILD_OPTIMIZED := python3 scripts/build_optimized.py
SUDO := $(if $(filter 0,$(shell id -u)),,sudo)

# Each test worker runs a cluster of its own.
TEST_WORKER_COUNT ?= $(shell echo $$(( ($$(nproc) + 5) / 6 )))
# These load the machine's cores or its disk to the limit, so they run alone.
SATURATING_TESTS := tests/test_bench_command.py tests/test_durability.py \
	$(addprefix tests/gateway/,test_admission.py test_held_memory.py test_overload.py test_paced_clients.py test_slow_clients.py) \
	$(wildcard tests/gateway/test_running_*.py) \
	$(addprefix tests/faults/,test_index_memory.py test_memory_budgets.py test_slow_replica.py test_storage_limits.py)
# These need programs from conda-forge, and so micromamba.
MINIO_TESTS := $(wildcard tests/feed/test_minio_*.py)
# These need root, for namespaces, firewall rules and loop devices.
PRIVILEGED_TESTS := tests/privileged
# Most of them only wait. A saturating one needs up to 6 cores and 20 GiB.
PRIVILEGED_WORKER_COUNT ?= $(call count_workers,1,3)
SATURATING_WORKER_COUNT ?= $(call count_workers,6,20)
CASE_BIN := target/cases/bin

.PHONY: build run test quick-test test-minio test-privileged check-defects check-fuzz-targets lint audit optimized package system-packages test-packages

build: system-packages
	cargo build --release --locked

run: build
	target/release/groupstore cluster up --data-dir $(DATA_DIR)

test: build .venv/installed $(PYTHON_BIN)/prometheus $(JAVASCRIPT_TESTS)/node_modules
	cargo test --release --locked --workspace
	$(PYTHON_BIN)/pytest --numprocesses $(TEST_WORKER_COUNT) --dist loadfile \
		$(addprefix --ignore ,$(SATURATING_TESTS) $(MINIO_TESTS) $(PRIVILEGED_TESTS))
	$(PYTHON_BIN)/pytest $(SATURATING_TESTS)

# The S3 API and the crates' own tests, without faults or the simulation.
quick-test: build .venv/installed $(JAVASCRIPT_TESTS)/node_modules
	cargo test --release --locked --workspace --exclude groupstore-simulation --exclude groupstore-consensus
	$(PYTHON_BIN)/pytest --numprocesses $(TEST_WORKER_COUNT) --dist loadfile tests/s3

# Replication to MinIO, and the migration from it.
test-minio: build .venv/installed target/minio/bin/minio
	@$(call ensure_packages,command -v jq,jq)
	$(PYTHON_BIN)/pytest --numprocesses 2 --dist loadfile $(MINIO_TESTS)

target/minio/bin/minio:
	micromamba create --yes --prefix $(CURDIR)/target/minio --override-channels --channel conda-forge \
		minio-server=2025.01.20.14.49.07 minio-client=2025.08.13.08.35.41 rclone=1.73.3

# Faults that need root, and the known issues. Unlike `load`, `loadgroup` gives the longest tests to different workers.
test-privileged: build .venv/cases/installed target/minio/bin/minio $(CASE_BIN)/aws $(CASE_BIN)/nginx
	@$(call ensure_packages,PATH=$$PATH:/usr/sbin:/sbin which debugfs ip jq mkfs.xfs nft openssl,e2fsprogs iproute2 jq xfsprogs nftables openssl)
	$(SUDO) $(PYTHON_BIN)/pytest --numprocesses $(PRIVILEGED_WORKER_COUNT) --dist loadgroup -m 'not saturating' $(PRIVILEGED_TESTS)
	@# Exit code 5 means that no test has the marker.
	$(SUDO) $(PYTHON_BIN)/pytest --numprocesses $(SATURATING_WORKER_COUNT) --dist loadgroup -m saturating $(PRIVILEGED_TESTS) || [ $$? = 5 ]

# The number of workers with $(1) cores and $(2) GiB each that fit on this machine, and at least 1.
count_workers = $(shell awk -v cores=$$(nproc) '/^MemTotal/ { n = cores / $(1); m = $$2 / 2^20 / $(2); \
	if (m < n) n = m; print (n < 1 ? 1 : int(n)) }' /proc/meminfo)

# Version 2 has the CRT client, and is not on PyPI.
$(CASE_BIN)/aws:
	micromamba create --yes --prefix $(CURDIR)/target/awscli --override-channels --channel conda-forge awscli=2.36.47
	mkdir -p $(@D) && ln -sf $(CURDIR)/target/awscli/bin/aws $@

# Only the program is unpacked, because installing the package would start a network service.
$(CASE_BIN)/nginx:
	mkdir -p $(@D)
	command -v nginx >/dev/null && ln -sf "$$(command -v nginx)" $@ || ( \
		$(SUDO) apt-get update && cd $(@D) && apt-get download nginx && \
		dpkg-deb --fsys-tarfile nginx_*.deb | tar -x --strip-components=3 ./usr/sbin/nginx && \
		rm nginx_*.deb )

.venv/cases/installed: $(PRIVILEGED_TESTS)/requirements.txt | .venv/installed
	$(PYTHON_BIN)/pip install --quiet --no-deps --upgrade --target $(@D) -r $<
	touch $@

# The simulation's fixed seeds must catch each planted defect.
check-defects: system-packages
	python3 scripts/plant_defects.py

# Each is a workspace of its own, which starts from the main workspace's dependency versions.
check-fuzz-targets: system-packages
	for directory in crates/*/fuzz; do \
		cp Cargo.lock $$directory/ && \
		cargo check --manifest-path $$directory/Cargo.toml --target-dir target/fuzz || exit; \
	done

lint: system-packages .venv/installed
	cargo fmt --all --check
	cargo clippy --release --locked --workspace --all-targets -- -D warnings
	RUSTDOCFLAGS="-D warnings" cargo doc --release --locked --workspace --no-deps --document-private-items
	$(PYTHON_BIN)/ruff format --check
	$(PYTHON_BIN)/ruff check
	$(PYTHON_BIN)/mypy

# Needs cargo-deny, and a network connection for the advisory database.
audit:
	cargo deny --workspace check

# Profile-guided optimization: two more builds, with a short local load between them.
optimized: system-packages
	@$(call ensure_packages,command -v python3 && command -v openssl,python3 openssl)
	@$(call ensure_packages,$(BUILD_OPTIMIZED) --find-profdata,llvm-$$($(BUILD_OPTIMIZED) --print-llvm-version))
	$(BUILD_OPTIMIZED)

package: $(if $(filter target/optimized/%,$(PACKAGE_BINARY)),optimized,build)
	@$(call ensure_packages,command -v dpkg-shlibdeps,dpkg-dev)
	packaging/build-deb.sh $(PACKAGE_BINARY) target/debian

# Installs the Debian packages $(2) unless the command $(1) succeeds.
ensure_packages = ($(1)) >/dev/null 2>&1 || ($(SUDO) apt-get update && $(SUDO) apt-get install -y $(2))

# RocksDB needs a C++ compiler and libclang.
system-packages:
	@$(call ensure_packages,command -v c++ && /sbin/ldconfig -p | grep 'libclang[-.0-9]*so',g++ libclang-dev)

test-packages:
	@$(call ensure_packages,python3 -c 'import ensurepip',python3-venv)
	@$(call ensure_packages,command -v npm,nodejs npm)
	@$(call ensure_packages,command -v chromium,chromium)
	@$(call ensure_packages,command -v faketime,faketime)

$(JAVASCRIPT_TESTS)/node_modules: $(JAVASCRIPT_TESTS)/package-lock.json | test-packages
	npm ci --prefix $(JAVASCRIPT_TESTS) --ignore-scripts --no-audit --no-fund

# Only the program is unpacked, because installing the package would start a network service.
$(PYTHON_BIN)/prometheus: | .venv/installed
	command -v prometheus >/dev/null && ln -sf "$$(command -v prometheus)" $@ || ( \
		$(SUDO) apt-get update && cd .venv && apt-get download prometheus && \
		dpkg-deb --fsys-tarfile prometheus_*.deb | tar -x --strip-components=2 ./usr/bin/prometheus && \
		rm prometheus_*.deb )

# The clients in .venv/clients would change how botocore signs, so only their own tests import them.
.venv/installed: requirements-dev.txt $(CLIENT_REQUIREMENTS) | test-packages
	python3 -m venv .venv
	$(PYTHON_BIN)/pip install --quiet -r $<
	$(PYTHON_BIN)/pip install --quiet --no-deps --upgrade --target .venv/clients -r $(CLIENT_REQUIREMENTS)
	touch $@
