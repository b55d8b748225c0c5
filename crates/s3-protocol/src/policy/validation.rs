//! Refuses a new policy with a statement that can match nothing, because such a `Deny` would seem to
//! protect the bucket. A stored policy is not checked again, so that its other statements stay in force.

use super::conditions::Condition;
use super::contradictions::refuse_contradictions;
use super::document::{INERT_ACTIONS, create_error, list_actions};
use super::text_search::MAX_SEARCH_STEP_COUNT;
use super::{Identity, Policy, Principal, Statement, matches_pattern};
use crate::{OWNER_ID, S3Result};

/// Whether the resource of `action` is `BUCKET/KEY` instead of `BUCKET`.
fn is_object_action(action: &str) -> bool {
    action.contains("Object")
        || matches!(action, "s3:AbortMultipartUpload" | "s3:ListMultipartUploadParts")
}

impl Statement {
    fn can_match_resource(&self, action: &str, bucket: &str) -> bool {
        let patterns = &self.resources.values;
        if !is_object_action(action) {
            return self.resources.is_selected(|pattern| matches_pattern(pattern, bucket));
        }
        // Every pattern starts with one that matches the bucket's name.
        let matches_some_key = |pattern: &String| {
            pattern.contains('*') || pattern.split_once('/').is_some_and(|(_, key)| !key.is_empty())
        };
        let matches_every_key = |pattern: &String| {
            pattern.ends_with('*') && matches_pattern(pattern, &format!("{bucket}/"))
        };
        match self.resources.is_complement {
            false => patterns.iter().any(matches_some_key),
            true => !patterns.iter().any(matches_every_key),
        }
    }

    fn check_principals(&self, identities: &[Identity]) -> S3Result {
        for principal in &self.principals.values {
            let exists = identities.iter().any(|identity| principal.matches(Some(*identity)));
            match principal {
                Principal::Everyone if self.principals.is_complement => {
                    return Err(create_error("NotPrincipal * matches nobody"));
                }
                Principal::AccessKey(name) if !exists => {
                    return Err(create_error(format_args!(
                        "the principal {name:?} is not an access key of this cluster; name a key \
                         as arn:aws:iam::{OWNER_ID}:user/KEY_NAME"
                    )));
                }
                Principal::KeyName(name) if !exists => {
                    return Err(create_error(format_args!("no access key has the name {name:?}")));
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn check_conditions(&self, remaining_step_count: &mut usize) -> S3Result {
        if let Some(operator) = &self.empty_operator {
            return Err(create_error(format_args!(
                "the operator {operator:?} has no condition key"
            )));
        }
        self.conditions.iter().try_for_each(Condition::check_values)?;
        refuse_contradictions(&self.conditions, remaining_step_count)
    }

    fn check_actions(&self, bucket: &str) -> S3Result {
        let can_match = |action: &str| {
            self.can_match_resource(action, bucket)
                && self.conditions.iter().all(|condition| condition.can_hold_for(action))
        };
        let create_action_error = |name: &str| {
            create_error(format_args!(
                "{name} never occurs with its statement's resources and condition keys; an action \
                 on objects needs {bucket}/KEY, and one on the bucket needs {bucket}"
            ))
        };
        let is_served = |action: &&str| !INERT_ACTIONS.contains(action);
        if self.actions.is_complement {
            let mut actions = list_actions().filter(is_served);
            let has_match = actions.any(|action| self.has_action(action) && can_match(action));
            return has_match.then_some(()).ok_or_else(|| create_action_error("NotAction"));
        }
        for pattern in &self.actions.values {
            let mut actions = pattern.actions.iter().copied().filter(is_served).peekable();
            if actions.peek().is_some() && !actions.any(can_match) {
                return Err(create_action_error(&pattern.text));
            }
        }
        Ok(())
    }
}

impl Policy {
    /// `identities` are all access keys of the cluster.
    pub fn check_statements(&self, bucket: &str, identities: &[Identity]) -> S3Result {
        let mut remaining_step_count = MAX_SEARCH_STEP_COUNT;
        self.statements.iter().try_for_each(|statement| {
            statement.check_principals(identities)?;
            statement.check_conditions(&mut remaining_step_count)?;
            statement.check_actions(bucket)
        })
    }
}
