//! The fixed seeds that every change must pass.

use std::process::{Command, Output};

use clap::ValueEnum;
use groupstore_simulation::Fault;

/// Returns stdout and stderr.
fn run_simulation(arguments: &[&str]) -> [String; 2] {
    let Output { status, stdout, stderr } =
        Command::new(env!("CARGO_BIN_EXE_groupstore-simulation")).args(arguments).output().unwrap();
    let [stdout, stderr] = [stdout, stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    assert!(status.success(), "{arguments:?}: {stdout}{:?}", stderr.lines().last());
    [stdout, stderr]
}

#[test]
fn a_seed_replays_identically_with_and_without_a_log() {
    let mut previous_summary = String::new();
    for seed in (100..108).map(|seed| seed.to_string()) {
        let [summary, _] = run_simulation(&["replay", &seed, "--log=off"]);
        let [replayed_summary, log] = run_simulation(&["replay", &seed, "--log=debug"]);
        assert_eq!(summary, replayed_summary, "seed={seed}");
        assert!(summary.contains("traffic_hash") && log.contains("injecting"));
        assert_ne!(summary, previous_summary);
        previous_summary = summary;
    }
}

#[test]
fn the_promises_hold_under_every_kind_of_fault() {
    // scripts/plant_defects.py checks that these seeds catch every planted defect.
    let [totals, _] = run_simulation(&["run", "--seed-count=200"]);
    let operations = ["put", "delete", "get", "head", "list", "sweep"];
    let events = ["collected_groups", "compaction_copied_bytes", "rebuilt_fragments"];
    let names = (Fault::value_variants().iter().map(|fault| format!("fault {fault:?}")))
        .chain(operations.map(|operation| format!("{operation} succeeded")))
        .chain(events.map(|event| format!("event {event}")))
        .chain(["versioned reads", "deliveries", "gaps", "replicated changes"].map(String::from));
    for name in names {
        let count = totals.lines().find_map(|line| line.strip_suffix(&name)?.trim().parse().ok());
        assert!(count > Some(0_u64), "no seed covers {name}: {totals}");
    }
}
