//! Reads a role's options from the TOML file named by `--config`. Keys are the long flag names.

use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use clap::parser::ValueSource;
use clap::{ArgMatches, Command};
use toml::{Table, Value};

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
            && error.use_stderr()
        {
            return Err(error).with_context(describe_file);
        }
    }
    Ok(arguments)
}

fn read_flags(role: &Command, matches: &ArgMatches, path: &Path) -> anyhow::Result<Vec<OsString>> {
    let mut flags = Vec::new();
    for (key, value) in std::fs::read_to_string(path)?.parse::<Table>()? {
        let name = key.replace('_', "-");
        let Some(argument) =
            role.get_arguments().find(|argument| argument.get_long() == Some(&name))
        else {
            bail!(
                "unknown key {key:?}; `groupstore {} --help` lists the valid keys",
                role.get_name()
            );
        };
        match value {
            _ if matches.value_source(argument.get_id().as_str())
                == Some(ValueSource::CommandLine) => {}
            Value::Boolean(is_set) if !argument.get_action().takes_values() => {
                flags.extend(is_set.then(|| format!("--{name}").into()))
            }
            Value::Array(values) => {
                flags.extend(values.iter().map(|value| format_flag(&name, value)))
            }
            value => flags.push(format_flag(&name, &value)),
        }
    }
    Ok(flags)
}

fn format_flag(name: &str, value: &Value) -> OsString {
    format!("--{name}={}", value.as_str().map_or_else(|| value.to_string(), str::to_owned)).into()
}
