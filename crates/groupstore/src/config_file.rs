//! Reads a command's options from the TOML file named by `--config`. Keys are the long flag names.
//!
//! Every error names the file, and the key or line that causes it.

use std::collections::BTreeMap;
use std::error::Error;
use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, bail, ensure};
use clap::error::{ContextKind, ContextValue, ErrorKind};
use clap::parser::ValueSource;
use clap::{Arg, ArgAction, ArgMatches, Command};
use toml::{Table, Value};

const MIN_SUGGESTION_SIMILARITY: f64 = 0.8;

/// Appends a flag for each key of the file that the command line does not set.
pub fn expand_arguments(
    command: Command,
    mut arguments: Vec<OsString>,
) -> anyhow::Result<Vec<OsString>> {
    if let Ok(matches) = command.clone().ignore_errors(true).try_get_matches_from(&arguments)
        && let Some((name, matches)) = matches.subcommand()
        && let Some(role) = command.find_subcommand(name)
        && let Ok(Some(path)) = matches.try_get_one::<PathBuf>("config")
    {
        let describe_file = || format!("invalid configuration file {}", path.display());
        arguments.extend(read_flags(role, matches, path).with_context(describe_file)?);
        if let Err(error) = command.try_get_matches_from(&arguments)
            && let Some(problem) = describe_usage_error(&error)
        {
            return Err(anyhow!(problem)).with_context(describe_file);
        }
    }
    Ok(arguments)
}

#[derive(clap::Args)]
pub struct CheckOptions {
    #[arg(value_parser = ["gateway", "storage", "index"])]
    role: String,
    file: PathBuf,
}

impl CheckOptions {
    /// Prints the value of every key that the file, the environment or a default sets.
    /// `check_arguments` makes the checks of start-up on the equivalent command line.
    pub fn run(
        self,
        command: Command,
        check_arguments: impl FnOnce(&[OsString]) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let context = format!("invalid configuration file {}", self.file.display());
        let arguments =
            vec!["groupstore".into(), (&self.role).into(), "--config".into(), self.file.into()];
        let arguments = expand_arguments(command.clone(), arguments)?;
        let role = command.find_subcommand(&self.role).context("unknown role")?;
        let matches = role.clone().try_get_matches_from(&arguments[1..])?;
        check_arguments(&arguments).context(context)?;
        for (key, argument) in list_keys(role) {
            if let Some(values) = matches.get_raw(argument.get_id().as_str()) {
                let values = Vec::from_iter(values.map(|value| value.to_string_lossy()));
                println!("{key}: {}", values.join(", "));
            }
        }
        Ok(())
    }
}

fn list_keys(role: &Command) -> BTreeMap<String, &Arg> {
    let name_argument = |argument| Some((Arg::get_long(argument)?.replace('-', "_"), argument));
    role.get_arguments().filter_map(name_argument).filter(|(key, _)| key != "config").collect()
}

fn read_flags(role: &Command, matches: &ArgMatches, path: &Path) -> anyhow::Result<Vec<OsString>> {
    let bytes = std::fs::read(path)?;
    let (text, _, is_malformed) = encoding_rs::UTF_8.decode(&bytes);
    ensure!(!is_malformed && !text.contains('\0'), "its encoding is not UTF-8; save it as UTF-8");
    // The parser's own rendering quotes the line, which would log a secret file passed by mistake.
    let table: Table = text.parse().map_err(|error: toml::de::Error| {
        let prefix = text.bytes().take(error.span().map_or(0, |span| span.start));
        let line_number = 1 + prefix.filter(|byte| *byte == b'\n').count();
        let line = text.lines().nth(line_number - 1).unwrap_or_default();
        let hint = line.chars().find(|character| !character.is_ascii()).map(|character| {
            format!(
                "; replace its non-ASCII character {} if it is a space or a quote",
                character.escape_unicode()
            )
        });
        anyhow!(
            "line {line_number} is not valid TOML: {}{}",
            error.message(),
            hint.unwrap_or_default()
        )
    })?;

    let keys = list_keys(role);
    let mut flags = Vec::new();
    for (key, value) in &table {
        let name = key.replace('-', "_");
        ensure!(
            name == *key || !table.contains_key(&name),
            "{key:?} repeats key {name:?}; remove one"
        );
        ensure!(
            !value.is_table(),
            "section [{key}] is not supported; put its keys at the top level"
        );
        let argument = keys.get(&name).with_context(|| describe_unknown_key(role, key))?;
        if matches.value_source(argument.get_id().as_str()) != Some(ValueSource::CommandLine) {
            flags.extend(format_flags(key, argument, value)?.into_iter().map(OsString::from));
        }
    }
    Ok(flags)
}

fn format_flags(key: &str, argument: &Arg, value: &Value) -> anyhow::Result<Vec<String>> {
    let flag = format!("--{}", key.replace('_', "-"));
    let takes_addresses = argument.get_value_names().is_some_and(|names| names == ["HOST:PORT"]);
    let format_flag = |value: &Value| match value {
        Value::String(text) if text.is_empty() || text.trim() != text => {
            bail!(
                "key {key:?} has the value {text:?}; give a nonempty value without surrounding spaces"
            )
        }
        Value::String(text) if takes_addresses && !text.split(',').all(is_address) => {
            bail!("key {key:?} has the value {text:?}; use HOST:PORT, such as \"10.0.0.1:7000\"")
        }
        Value::Integer(port) if takes_addresses => {
            bail!("key {key:?} has no host; use HOST:PORT, such as \"10.0.0.1:{port}\"")
        }
        Value::String(text) => Ok(format!("{flag}={text}")),
        Value::Array(_) | Value::Table(_) => {
            bail!("key {key:?} has nested values; use a flat list")
        }
        value => Ok(format!("{flag}={value}")),
    };
    match (argument.get_action(), value) {
        // A list that has a default takes a flag without a value, which empties it.
        (ArgAction::Append, Value::Array(values))
            if values.is_empty() && !argument.get_default_values().is_empty() =>
        {
            Ok(vec![flag])
        }
        (ArgAction::Append, Value::Array(values)) => values.iter().map(format_flag).collect(),
        (_, Value::Array(_)) => bail!("key {key:?} takes one value; remove the brackets"),
        // A switch that the environment can set takes a value, so that `false` can override it.
        (_, Value::Boolean(_)) if argument.is_require_equals_set() => Ok(vec![format_flag(value)?]),
        (action, value) if action.takes_values() && !argument.is_require_equals_set() => {
            Ok(vec![format_flag(value)?])
        }
        (_, Value::Boolean(is_set)) => Ok(Vec::from_iter(is_set.then_some(flag))),
        _ => bail!("key {key:?} has the value {value}; use true or false, without quotes"),
    }
}

fn describe_unknown_key(role: &Command, key: &str) -> String {
    let keys = Vec::from_iter(list_keys(role).into_keys());
    let scores = keys.iter().map(|name| (strsim::jaro_winkler(&key.to_lowercase(), name), name));
    match scores.max_by(|left, right| left.0.total_cmp(&right.0)) {
        Some((MIN_SUGGESTION_SIMILARITY.., name)) => {
            format!("unknown key {key:?}; did you mean {name:?}?")
        }
        _ => format!("unknown key {key:?}; the {} keys are {}", role.get_name(), keys.join(", ")),
    }
}

/// Restates an error about flags in terms of keys. `clap` reports the remaining kinds itself.
fn describe_usage_error(error: &clap::Error) -> Option<String> {
    let usages = match error.get(ContextKind::InvalidArg)? {
        ContextValue::Strings(usages) => usages.clone(),
        usage => vec![usage.to_string()],
    };
    let format_assignment = |usage: &String| {
        let (flag, placeholder) = usage.split_once(' ').unwrap_or((usage, ""));
        let value =
            error.get(ContextKind::InvalidValue).map_or(placeholder.into(), ToString::to_string);
        format!("{} = {value:?}", flag.trim_start_matches('-').replace('-', "_"))
    };
    let assignments = Vec::from_iter(usages.iter().map(format_assignment)).join(", ");
    Some(match error.kind() {
        ErrorKind::MissingRequiredArgument => {
            format!("a required key is missing; add {assignments}")
        }
        ErrorKind::ValueValidation => format!("{assignments} is invalid: {}", error.source()?),
        ErrorKind::InvalidValue => {
            format!("{assignments} is invalid; use one of: {}", error.get(ContextKind::ValidValue)?)
        }
        _ => return None,
    })
}

fn is_address(text: &str) -> bool {
    text.parse::<http::uri::Authority>()
        .is_ok_and(|authority| !authority.host().is_empty() && authority.port_u16().is_some())
}

/// `false` produces no flag for a plain switch, and `[]` none for a list that needs a value.
#[cfg(test)]
#[test]
fn file_can_override_every_variable_and_default() {
    let command = <crate::Command as clap::CommandFactory>::command();
    for role in ["gateway", "storage", "index"] {
        for (key, argument) in list_keys(command.find_subcommand(role).unwrap()) {
            if matches!(argument.get_action(), ArgAction::SetTrue | ArgAction::Append) {
                assert_eq!(argument.get_env(), None, "role={role} key={key}");
                let can_be_empty = argument.get_num_args().is_some_and(|x| x.min_values() == 0);
                assert!(argument.get_default_values().is_empty() || can_be_empty, "key={key}");
            }
        }
    }
}
