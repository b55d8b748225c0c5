//! The conditions of this process that an operator must know about.
//!
//! `groupstore status` collects them from every node, and `groupstore_problems{name}` counts them.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::{LazyLock, Mutex, MutexGuard, PoisonError};

use prometheus::{IntGaugeVec, register_int_gauge_vec};

/// Descriptions by subject.
type Subjects = BTreeMap<String, String>;

static PROBLEMS: Mutex<BTreeMap<&'static str, Subjects>> = Mutex::new(BTreeMap::new());

static GAUGES: LazyLock<IntGaugeVec> = LazyLock::new(|| {
    register_int_gauge_vec!("groupstore_problems", "Current problems", &["name"])
        .expect("the metric definition is valid")
});

fn lock_problems() -> MutexGuard<'static, BTreeMap<&'static str, Subjects>> {
    PROBLEMS.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Reports a problem until [`clear_problem`] is called with the same `name` and `subject`.
///
/// `name` is the kind, in snake case. `subject` distinguishes a bounded number of instances, such
/// as disks, and may be empty. `description` is a clause that follows the node's name in `status`.
pub fn raise_problem(name: &'static str, subject: impl Display, description: impl Display) {
    let subject = subject.to_string();
    let description = description.to_string();
    let mut problems = lock_problems();
    let subjects = problems.entry(name).or_default();
    if !subjects.contains_key(&subject) {
        tracing::warn!(problem = name, "{description}");
    }
    subjects.insert(subject, description);
    GAUGES.with_label_values(&[name]).set(subjects.len() as i64);
}

/// Does nothing if the problem is not raised.
pub fn clear_problem(name: &'static str, subject: impl Display) {
    if let Some(subjects) = lock_problems().get_mut(name)
        && let Some(description) = subjects.remove(&subject.to_string())
    {
        tracing::info!(problem = name, "resolved: {description}");
        GAUGES.with_label_values(&[name]).set(subjects.len() as i64);
    }
}

/// Makes the metric exist before the first problem, so that a query of it has a result.
pub fn register_problem_metric() {
    GAUGES.with_label_values(&[""]).set(0);
}

/// Returns the description of each current problem.
pub fn list_problems() -> Vec<String> {
    lock_problems().values().flat_map(Subjects::values).cloned().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_problem_lasts_until_its_own_subject_is_cleared() {
        raise_problem("slow_disk", 1, "disk 1 is slow");
        raise_problem("slow_disk", 2, "disk 2 is slow");
        raise_problem("slow_disk", 2, "disk 2 is slower");
        clear_problem("slow_disk", 1);
        clear_problem("other", 2);
        assert_eq!(list_problems(), ["disk 2 is slower"]);
        assert_eq!(GAUGES.with_label_values(&["slow_disk"]).get(), 1);
    }
}
