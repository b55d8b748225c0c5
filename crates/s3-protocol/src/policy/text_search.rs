//! Searches for a value that meets several conditions, by running all their patterns as one automaton.
//!
//! Invariant: the searched values include every one that a request can have, and an unfinished search
//! counts as a match. So `false` is certain.

use std::collections::BTreeSet;
use std::net::IpAddr;

use ipnet::{IpNet, Ipv4Net, Ipv6Net};

use super::conditions::{Condition, Test};
use super::keys::UNSIGNED_STREAM_PREFIX;

/// Bounds the time and the memory of the searches of one policy, which can be exponential. Each worker
/// thread can run one, outside the memory pools, and a step stores about 8 bytes.
pub(super) const MAX_SEARCH_STEP_COUNT: usize = 1 << 17;
/// The cost of allocating a state.
const STEPS_PER_STATE: usize = 8;
/// The only character outside ASCII whose lower case is ASCII.
const KELVIN_SIGN: char = '\u{212a}';
const IPV6_CHARACTERS: &str = "0123456789abcdef:";

#[derive(Clone, Copy, PartialEq)]
enum Token {
    Literal(char),
    /// An ASCII character in lower case, which matches any case.
    AnyCase(char),
    AnyCharacter,
    AnyText,
    End,
}

/// The ascending indexes of the tokens that can follow the text so far.
type State = Vec<usize>;

/// The tokens of one condition's patterns.
struct TokenRange {
    indexes: std::ops::Range<usize>,
    is_negated: bool,
}

pub(super) struct TextSearch<'a> {
    tokens: Vec<Token>,
    conditions: Vec<TokenRange>,
    remaining_step_count: &'a mut usize,
}

fn parse_pattern(pattern: &str) -> Vec<Token> {
    let parse_token = |character| match character {
        '*' => Token::AnyText,
        '?' => Token::AnyCharacter,
        _ => Token::Literal(character),
    };
    let mut tokens = Vec::from_iter(pattern.chars().map(parse_token));
    // Without runs of `*`, a state is at most twice as long as the one whose steps paid for it.
    tokens.dedup_by(|next, previous| *next == Token::AnyText && *previous == Token::AnyText);
    tokens
}

/// Returns `None` if patterns cannot express `condition`.
fn list_patterns(condition: &Condition) -> Option<Vec<Vec<Token>>> {
    let convert_values = |values: &[String], create_token: fn(char) -> Token| {
        values.iter().map(|value| value.chars().map(create_token).collect()).collect()
    };
    let mut patterns: Vec<_> = match &condition.test {
        Test::Equals(values) => convert_values(values, Token::Literal),
        Test::EqualsIgnoringCase(values) if values.iter().all(|value| value.is_ascii()) => {
            convert_values(values, |character| Token::AnyCase(character.to_ascii_lowercase()))
        }
        Test::MatchesPattern(patterns) => patterns.iter().map(|text| parse_pattern(text)).collect(),
        Test::IsPresent => vec![vec![Token::AnyText]],
        Test::EqualsIgnoringCase(_) | Test::InNetwork(_) => return None,
    };
    if let Some(synonym) = condition.key.find_synonym(UNSIGNED_STREAM_PREFIX)
        && condition.test_value(Some(synonym), None) != condition.is_negated
    {
        patterns.push(parse_pattern(&format!("{UNSIGNED_STREAM_PREFIX}*")));
    }
    Some(patterns)
}

/// The text with which every address of `network` starts.
fn find_ipv6_prefix(network: Ipv6Net) -> String {
    let mut prefix = String::new();
    let ranges = network.network().segments().into_iter().zip(network.broadcast().segments());
    // A zero may be omitted.
    for (first, last) in ranges.take_while(|(first, _)| *first != 0) {
        let [first, last] = [first, last].map(|segment| format!("{segment:x}:"));
        let pairs = first.chars().zip(last.chars()).filter(|_| first.len() == last.len());
        prefix.extend(pairs.map_while(|(first, last)| (first == last).then_some(first)));
        if first != last {
            break;
        }
    }
    prefix
}

impl<'a> TextSearch<'a> {
    /// Ignores the conditions on address blocks, and those that ignore the case of text outside ASCII.
    pub fn new(conditions: &[&Condition], remaining_step_count: &'a mut usize) -> Self {
        let mut search = Self { tokens: Vec::new(), conditions: Vec::new(), remaining_step_count };
        for condition in conditions {
            let Some(patterns) = list_patterns(condition) else { continue };
            let start = search.tokens.len();
            for pattern in patterns {
                search.tokens.extend(pattern.into_iter().chain([Token::End]));
            }
            let indexes = start..search.tokens.len();
            search.conditions.push(TokenRange { indexes, is_negated: condition.is_negated });
        }
        search
    }

    /// Whether any text but the empty one may meet the conditions.
    pub fn can_match_text(&mut self) -> bool {
        let mut alphabet = BTreeSet::from([KELVIN_SIGN]);
        for token in &self.tokens {
            match *token {
                Token::Literal(character) => alphabet.extend([character]),
                Token::AnyCase(lower) => alphabet.extend([lower, lower.to_ascii_uppercase()]),
                _ => {}
            }
        }
        // It stands for all characters that only a wildcard matches.
        let other_character = ('\u{80}'..).find(|character| !alphabet.contains(character));
        let alphabet = String::from_iter(alphabet.into_iter().chain(other_character));
        let texts = alphabet.chars().map(String::from);
        let states = self.append_texts(&self.create_initial_states(), texts);
        self.can_reach_match(states, &alphabet)
    }

    /// Whether the text of an address in `network` may meet the conditions.
    pub fn can_match_network(&mut self, network: IpNet) -> bool {
        if self.is_exhausted() {
            return true;
        }
        let states = self.create_initial_states();
        let (states, alphabet) = match network {
            IpNet::V4(network) => (self.append_ipv4_addresses(states, network), ""),
            IpNet::V6(network) if network.prefix_len() == 128 => {
                let text = IpAddr::from(network.addr()).to_string();
                (self.append_texts(&states, [text].into_iter()), "")
            }
            IpNet::V6(network) => {
                let texts = [find_ipv6_prefix(network)].into_iter();
                (self.append_texts(&states, texts), IPV6_CHARACTERS)
            }
        };
        self.can_reach_match(states, alphabet)
    }

    fn is_exhausted(&self) -> bool {
        *self.remaining_step_count == 0
    }

    fn append_ipv4_addresses(&mut self, mut states: Vec<State>, network: Ipv4Net) -> Vec<State> {
        let ranges = network.network().octets().into_iter().zip(network.broadcast().octets());
        for ((first, last), separator) in ranges.zip(["", ".", ".", "."]) {
            let texts = (first..=last).map(|octet| format!("{separator}{octet}"));
            states = self.append_texts(&states, texts);
        }
        states
    }

    fn create_initial_states(&self) -> Vec<State> {
        let is_start = |index: &usize| *index == 0 || self.tokens[index - 1] == Token::End;
        let mut state = State::new();
        (0..self.tokens.len()).filter(is_start).for_each(|index| self.add_index(&mut state, index));
        vec![state]
    }

    /// Also adds the tokens that follow an empty match of `*`. Takes indexes in ascending order.
    fn add_index(&self, state: &mut State, mut index: usize) {
        while state.last().is_none_or(|last| *last < index) {
            state.push(index);
            index += usize::from(self.tokens[index] == Token::AnyText);
        }
    }

    /// Returns `None` if no continuation meets the conditions, or if the steps are used up.
    fn append_character(&mut self, state: &State, character: char) -> Option<State> {
        let step_count = state.len() + self.conditions.len() + STEPS_PER_STATE;
        *self.remaining_step_count = self.remaining_step_count.saturating_sub(step_count);
        let mut next_state = State::new();
        for &index in state {
            let next_index = match self.tokens[index] {
                Token::AnyText => index,
                Token::AnyCharacter => index + 1,
                Token::Literal(expected) if expected == character => index + 1,
                Token::AnyCase(expected) if character.to_lowercase().eq([expected]) => index + 1,
                _ => continue,
            };
            self.add_index(&mut next_state, next_index);
        }
        let can_hold = |condition: &TokenRange| {
            condition.is_negated || !condition.select_indexes(&next_state).is_empty()
        };
        (self.conditions.iter().all(can_hold) && !self.is_exhausted()).then_some(next_state)
    }

    /// Returns the distinct states after each of `texts` has followed each of `states`.
    fn append_texts(
        &mut self,
        states: &[State],
        texts: impl Iterator<Item = String>,
    ) -> Vec<State> {
        let mut next_states = BTreeSet::new();
        for text in texts.take_while(|_| !states.is_empty()) {
            for state in states {
                if self.is_exhausted() {
                    return Vec::new();
                }
                next_states.extend(text.chars().try_fold(state.clone(), |state, character| {
                    self.append_character(&state, character)
                }));
            }
        }
        Vec::from_iter(next_states)
    }

    /// Whether one of `states` may meet the conditions after any number of characters of `alphabet`.
    fn can_reach_match(&mut self, mut states: Vec<State>, alphabet: &str) -> bool {
        let mut visited_states = BTreeSet::new();
        while !states.is_empty() {
            if states.iter().any(|state| self.is_match(state)) {
                return true;
            }
            states.retain(|state| visited_states.insert(state.clone()));
            states = self.append_texts(&states, alphabet.chars().map(String::from));
        }
        self.is_exhausted()
    }

    fn is_match(&self, state: &State) -> bool {
        self.conditions.iter().all(|condition| {
            let mut indexes = condition.select_indexes(state).iter();
            indexes.any(|index| self.tokens[*index] == Token::End) != condition.is_negated
        })
    }
}

impl TokenRange {
    fn select_indexes<'a>(&self, state: &'a [usize]) -> &'a [usize] {
        let find_position = |bound| state.partition_point(|index| *index < bound);
        &state[find_position(self.indexes.start)..find_position(self.indexes.end)]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_condition(operator: &str, key_name: &str, value: &str) -> Condition {
        Condition::parse(operator, key_name, vec![value.into()]).unwrap()
    }

    fn list_texts(alphabet: &str, max_length: usize) -> Vec<String> {
        let mut texts = vec![String::new()];
        for _ in 0..max_length {
            let prefixes = std::mem::take(&mut texts);
            for character in alphabet.chars() {
                texts.push(character.into());
                texts.extend(prefixes.iter().map(|prefix| format!("{prefix}{character}")));
            }
            texts.sort_unstable();
            texts.dedup();
        }
        texts
    }

    #[test]
    fn search_agrees_with_the_evaluation_of_all_short_texts() {
        let texts = list_texts("aAbBx*?", 5);
        let operators = ["StringLike", "StringNotLike", "StringNotEquals"]
            .into_iter()
            .chain(["StringEqualsIgnoreCase", "StringNotEqualsIgnoreCase"]);
        let values = [list_texts("aA*?", 2), ["*a*", "*b*", "a*b", "**a"].map(Into::into).into()];
        let mut conditions = Vec::new();
        for operator in operators {
            for value in values.iter().flatten() {
                let condition = parse_condition(operator, "s3:prefix", value);
                let results = texts.iter().map(|text| condition.test_value(Some(text), None));
                conditions.push((
                    format!("{operator} {value}"),
                    Vec::from_iter(results),
                    condition,
                ));
            }
        }
        for (first_name, first_results, first) in &conditions {
            for (second_name, second_results, second) in &conditions {
                let expected = first_results.iter().zip(second_results).any(|(x, y)| *x && *y);
                let mut step_count = MAX_SEARCH_STEP_COUNT;
                let actual = TextSearch::new(&[first, second], &mut step_count).can_match_text();
                assert_eq!(actual, expected, "{first_name} and {second_name}");
            }
        }
    }

    #[test]
    fn every_block_of_an_address_can_match_its_text() {
        let texts =
            "0.0.0.1 10.200.3.255 :: ::1 ::102:304 1:: 1:0:0:2:: f:ff:fff:ffff:1:2:3:4 fd00::";
        for text in texts.split(' ') {
            let condition = parse_condition("StringEquals", "aws:SourceIp", text);
            let address: IpAddr = text.parse().unwrap();
            for network in (0..=128).filter_map(|length| IpNet::new(address, length).ok()) {
                let mut step_count = MAX_SEARCH_STEP_COUNT;
                let mut search = TextSearch::new(&[&condition], &mut step_count);
                assert!(search.can_match_network(network) && !search.is_exhausted(), "{network}");
            }
        }
    }

    #[test]
    fn unfinished_search_counts_as_a_match() {
        let [first, second] = ['a', 'b'].map(|character| {
            parse_condition("StringLike", "s3:prefix", &format!("*{character}{}", "?".repeat(40)))
        });
        let mut step_count = MAX_SEARCH_STEP_COUNT;
        assert!(TextSearch::new(&[&first, &second], &mut step_count).can_match_text());
        assert_eq!(step_count, 0);
    }
}
