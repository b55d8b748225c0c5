//! A command that fails or panics in apply would stop every replica, and again after each restart.
//! So every command that decodes must apply, and no query may panic.

use std::collections::BTreeSet;

use groupstore_consensus::store::{MemoryStore, Store};
use groupstore_consensus::{LogTime, RaftGroupId, Reader, Transaction};
use groupstore_controller::{CONTROLLER_RAFT_GROUP_ID, select_state_machine};
use groupstore_types::codec;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use serde::de::DeserializeOwned;

use crate::{create_generator, mutate_bytes, scale_count};

const COMMANDS_PER_STORE: u64 = 200;

/// Inputs that decode, one for each combination of leading enum tags and length.
struct Corpus {
    is_valid: fn(&[u8]) -> bool,
    inputs: Vec<Vec<u8>>,
    signatures: BTreeSet<(Vec<u8>, usize)>,
}

impl Corpus {
    /// Finds the variants of `T` by trying tags followed by zeros, so that new ones are covered.
    fn new<T: DeserializeOwned>() -> Self {
        let is_valid = |input: &[u8]| codec::decode::<T>(input).is_ok();
        let mut corpus = Self { is_valid, inputs: Vec::new(), signatures: BTreeSet::new() };
        for tags in 0..32 * 16_u16 {
            for filler in [0, 1] {
                let mut input = [filler; 100];
                input[..2].copy_from_slice(&[(tags / 16) as u8, (tags % 16) as u8]);
                (1..input.len()).for_each(|length| _ = corpus.add_input(&input[..length]));
            }
        }
        corpus
    }

    fn add_input(&mut self, input: &[u8]) -> bool {
        let is_valid = (self.is_valid)(input);
        let tags = input.iter().take(2).map(|tag| *tag.min(&32));
        if is_valid && self.signatures.insert((tags.collect(), input.len().min(256))) {
            self.inputs.push(input.into());
        }
        is_valid
    }

    fn generate_input(&mut self, random: &mut StdRng) -> Vec<u8> {
        loop {
            let input = mutate_bytes(self.inputs.choose(random).unwrap(), random);
            if self.add_input(&input) {
                return input;
            }
        }
    }
}

fn fuzz_state_machine<C: DeserializeOwned, Q: DeserializeOwned>(
    group_id: RaftGroupId,
    first_command: &[u8],
) {
    let mut commands = Corpus::new::<C>();
    let mut queries = Corpus::new::<Q>();
    let machine = select_state_machine(group_id);
    let random = &mut create_generator();
    for _ in 0..scale_count(100) {
        let store = MemoryStore::default();
        let mut command = first_command.to_vec();
        for hour in 0..COMMANDS_PER_STORE {
            let previous_elapsed_ms = hour * 3_600_000;
            let elapsed_ms = (hour + 1) * 3_600_000;
            let time = LogTime { elapsed_ms, previous_elapsed_ms, unix_time_ms: elapsed_ms };
            let mut transaction = Transaction::new(Reader::new(&store, group_id, 0));
            let result = machine.apply(&mut transaction, time, &[&command]);
            assert!(matches!(result.as_deref(), Ok([_])), "command={command:?}: {result:?}");
            store.write(transaction.into_mutations().collect()).unwrap();

            let query = queries.generate_input(random);
            let result = machine.query(&Reader::new(&store, group_id, 0), &query);
            assert!(result.is_ok(), "query={query:?}: {result:?}");
            command = commands.generate_input(random);
        }
    }
}

#[test]
fn shard_applies_every_command_that_decodes() {
    use groupstore_index::protocol::{Command, Query};
    let configure = codec::encode(&Command::Configure(Default::default()));
    fuzz_state_machine::<Command, Query>(RaftGroupId(1), &configure);
}

#[test]
fn controller_applies_every_command_that_decodes() {
    use groupstore_controller::protocol::{Command, Query};
    let initialize = Corpus::new::<Command>()
        .inputs
        .into_iter()
        .find(|input| matches!(codec::decode(input), Ok(Command::Initialize { .. })));
    fuzz_state_machine::<Command, Query>(CONTROLLER_RAFT_GROUP_ID, &initialize.unwrap());
}
