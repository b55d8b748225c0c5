//! Finds the conditions of one key that no value meets together.
//!
//! Invariant: conditions are refused only if that is certain.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use ipnet::{IpNet, IpSubnets, Ipv4Subnets, Ipv6Subnets};

use super::conditions::{Condition, Test};
use super::document::create_error;
use super::keys::Key;
use super::matches_pattern;
use super::text_search::TextSearch;
use crate::S3Result;

pub(super) fn refuse_contradictions(
    conditions: &[Condition],
    remaining_step_count: &mut usize,
) -> S3Result {
    for (index, Condition { key, key_name, .. }) in conditions.iter().enumerate() {
        if conditions[..index].iter().any(|earlier| earlier.key == *key) {
            continue;
        }
        let conditions = Vec::from_iter(conditions.iter().filter(|other| other.key == *key));
        if !can_hold_if_absent(*key, &conditions)
            && !can_hold_if_present(*key, &conditions, remaining_step_count)
        {
            return Err(create_error(format_args!(
                "no value of {key_name} meets all of a statement's conditions; to match any of \
                 them, give each a statement of its own"
            )));
        }
    }
    Ok(())
}

fn can_hold_if_absent(key: Key, conditions: &[&Condition]) -> bool {
    !key.is_always_present()
        && (conditions.iter().all(|condition| condition.is_met_if_absent)
            || conditions.iter().all(|condition| condition.test_value(None, None)))
}

fn can_hold_if_present(
    key: Key,
    conditions: &[&Condition],
    remaining_step_count: &mut usize,
) -> bool {
    let meets_all = |text: &String| {
        // An empty value reads as absent.
        !text.is_empty()
            && conditions
                .iter()
                .all(|condition| condition.test_value(Some(text), text.parse().ok()))
    };
    match list_candidates(key, conditions) {
        Some(candidates) => candidates.iter().any(meets_all),
        None if conditions.iter().any(|condition| is_excluded(condition, conditions)) => false,
        None if key == Key::SourceAddress => {
            let mut search = TextSearch::new(conditions, remaining_step_count);
            list_selected_networks(conditions).any(|network| search.can_match_network(network))
        }
        None => TextSearch::new(conditions, remaining_step_count).can_match_text(),
    }
}

/// Blocks that cover the addresses which meet the `IpAddress` and `NotIpAddress` ones of `conditions`.
fn list_selected_networks(conditions: &[&Condition]) -> impl Iterator<Item = IpNet> {
    let mut starts = list_boundary_addresses(conditions);
    starts.sort_unstable();
    starts.dedup();
    let ends = Vec::from_iter(starts.iter().skip(1).copied().map(Some).chain([None]));
    // A condition reads an IPv4-mapped address as IPv4, so it says nothing about the rest of its range.
    let is_selected = |start: &IpAddr| {
        let mut conditions =
            conditions.iter().filter(|other| matches!(other.test, Test::InNetwork(_)));
        start.to_canonical() != *start
            || conditions.all(|condition| condition.test_value(Some(""), Some(*start)))
    };
    let ranges = starts.into_iter().zip(ends).filter(move |(start, _)| is_selected(start));
    ranges.flat_map(|range| -> IpSubnets {
        match range {
            (IpAddr::V4(start), Some(IpAddr::V4(end))) => {
                Ipv4Subnets::new(start, (end.to_bits() - 1).into(), 0).into()
            }
            (IpAddr::V4(start), _) => Ipv4Subnets::new(start, u32::MAX.into(), 0).into(),
            (IpAddr::V6(start), Some(IpAddr::V6(end))) => {
                Ipv6Subnets::new(start, (end.to_bits() - 1).into(), 0).into()
            }
            (IpAddr::V6(start), _) => Ipv6Subnets::new(start, u128::MAX.into(), 0).into(),
        }
    })
}

/// Returns values of which one meets `conditions` if any value does, or `None` if there are too many.
fn list_candidates(key: Key, conditions: &[&Condition]) -> Option<Vec<String>> {
    if let Some(values) = key.list_values() {
        return Some(values.iter().map(|value| value.to_string()).collect());
    }
    let has_only = |is_kind: fn(&Test) -> bool| {
        conditions.iter().all(|other| matches!(other.test, Test::IsPresent) || is_kind(&other.test))
    };
    if key == Key::SourceAddress && has_only(|test| matches!(test, Test::InNetwork(_))) {
        return Some(list_boundary_addresses(conditions).iter().map(IpAddr::to_string).collect());
    }
    let ignores_case = has_only(|test| matches!(test, Test::EqualsIgnoringCase(_)));
    let mut required = conditions.iter().filter(|condition| !condition.is_negated);
    let values = required.find_map(|condition| match &condition.test {
        Test::Equals(values) => Some(values),
        Test::EqualsIgnoringCase(values) if ignores_case => Some(values),
        Test::MatchesPattern(values) if !values.iter().any(|value| value.contains(['*', '?'])) => {
            Some(values)
        }
        _ => None,
    })?;
    // This value also matches its synonym.
    let stream = (key == Key::PayloadDigest).then(|| "STREAMING-UNSIGNED-PAYLOAD-TRAILER".into());
    Some(values.iter().cloned().chain(stream).collect())
}

/// The first address of each range in which no condition changes its result.
fn list_boundary_addresses(conditions: &[&Condition]) -> Vec<IpAddr> {
    let mut addresses = vec![Ipv4Addr::UNSPECIFIED.into(), Ipv6Addr::UNSPECIFIED.into()];
    for condition in conditions {
        let Test::InNetwork(networks) = &condition.test else { continue };
        for network in networks {
            let next_address = match network.broadcast() {
                IpAddr::V4(last) => Ipv4Addr::from(last.to_bits().wrapping_add(1)).into(),
                IpAddr::V6(last) => Ipv6Addr::from(last.to_bits().wrapping_add(1)).into(),
            };
            addresses.extend([network.network(), next_address]);
        }
    }
    addresses
}

/// Whether the negated ones of `conditions` exclude every value that meets `condition`.
fn is_excluded(condition: &Condition, conditions: &[&Condition]) -> bool {
    let is_pattern_excluded = |pattern: &str| {
        conditions.iter().filter(|other| other.is_negated).any(|other| match &other.test {
            // Without `?`, only a `*` can match a wildcard of `pattern`.
            Test::MatchesPattern(excluded) => excluded.iter().any(|excluded| {
                excluded == pattern || !excluded.contains('?') && matches_pattern(excluded, pattern)
            }),
            Test::IsPresent => true,
            _ => false,
        })
    };
    match &condition.test {
        Test::MatchesPattern(patterns) if !condition.is_negated => {
            patterns.iter().all(|pattern| is_pattern_excluded(pattern))
        }
        _ => is_pattern_excluded("*"),
    }
}
