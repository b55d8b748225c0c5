//! Seeded mutation tests of the parsers for files and commands.
//!
//! For a longer run, set `GROUPSTORE_FUZZ_SCALE` (a multiplier) and `GROUPSTORE_FUZZ_SEED`.

mod commands;
mod files;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

const BOUNDARY_VARINTS: [&[u8]; 6] = [
    &[0],
    &[1],
    &[0x7f],
    &[0xff, 0xff, 0x03],
    &[0xff, 0xff, 0xff, 0xff, 0x0f],
    &[0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x01],
];

fn read_setting(name: &str) -> u64 {
    std::env::var(name).map_or(1, |text| text.parse().unwrap())
}

fn create_generator() -> StdRng {
    StdRng::seed_from_u64(read_setting("GROUPSTORE_FUZZ_SEED"))
}

fn scale_count(iteration_count: u64) -> u64 {
    iteration_count * read_setting("GROUPSTORE_FUZZ_SCALE")
}

fn mutate_bytes(original: &[u8], random: &mut StdRng) -> Vec<u8> {
    let mut bytes = original.to_vec();
    for _ in 0..random.random_range(1..=3) {
        let start = random.random_range(0..=bytes.len());
        let range = start..bytes.len().min(start + (1 << random.random_range(0..7)));
        let first = start..range.end.min(start + 1);
        match random.random_range(0..10) {
            0 | 1 => {
                bytes[first].iter_mut().for_each(|byte| *byte ^= 1 << random.random_range(0..8))
            }
            2 => random.fill(&mut bytes[range]),
            3 => bytes[range].fill(0),
            4 => bytes.truncate(start),
            5 => drop(bytes.drain(range)),
            6 => drop(bytes.splice(start..start, vec![0; random.random_range(1..40)])),
            7 => {
                let destination = random.random_range(0..=bytes.len() - range.len());
                bytes.copy_within(range, destination);
            }
            _ => drop(bytes.splice(first, BOUNDARY_VARINTS.choose(random).unwrap().to_vec())),
        }
    }
    bytes
}
