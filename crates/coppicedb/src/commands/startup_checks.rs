//! Finds the mistakes in a node's settings that parsing accepts.

use super::Command;
use crate::options::{NodeOptions, is_loopback};
use anyhow::{Result, ensure};
use clap::CommandFactory;

/// Logs a warning for each doubtful setting, and fails for a wrong one.
pub fn check_node_options(options: &NodeOptions) -> Result<()> {
    let variables = std::env::vars_os().filter_map(|(name, _)| name.into_string().ok());
    for warning in list_warnings(options, variables) {
        tracing::warn!("{warning}");
    }
    check_name("--zone", &options.zone)?;
    check_name("--machine", options.machine.as_deref().unwrap_or_default())
}

/// Names that differ only by a comment or a space would let two replicas share a failure domain.
fn check_name(flag: &str, name: &str) -> Result<()> {
    ensure!(
        name == name.trim() && !name.contains(char::is_control) && !name.contains(" #"),
        "{flag} {name:?} has a comment, a control character or surrounding spaces; in an environment file, a comment \
         needs its own line"
    );
    Ok(())
}

fn list_warnings(options: &NodeOptions, variables: impl Iterator<Item = String>) -> Vec<String> {
    let known_variables = list_variables(&Command::command());
    let mut warnings = Vec::new();
    for name in variables.filter(|name| name.starts_with("COPPICE_") && !known_variables.contains(name)) {
        if let Some(closest_name) = known_variables.iter().min_by_key(|known| strsim::damerau_levenshtein(known, &name))
        {
            warnings.push(format!("ignoring the unknown environment variable {name}; the closest is {closest_name}"));
        }
    }
    if !is_loopback(options.listen) && !options.uses_tls() {
        warnings.push(format!(
            "--listen {} serves plain HTTP, so items can be read and writes replayed on the network; remove \
             --allow-plain-http",
            options.listen
        ));
    }
    warnings
}

/// Returns the environment variables of `command` and of its subcommands.
fn list_variables(command: &clap::Command) -> Vec<String> {
    let variables = command.get_arguments().filter_map(|argument| Some(argument.get_env()?.to_str()?.to_owned()));
    variables.chain(command.get_subcommands().flat_map(list_variables)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use clap::Parser;

    fn parse_options(arguments: &[&str]) -> NodeOptions {
        match Command::parse_from(["coppice", "node", "--data-dir", "data"].iter().chain(arguments)) {
            Command::Node(options) => *options,
            _ => unreachable!("the arguments select `node`"),
        }
    }

    #[test]
    fn test_misspelt_variable_gets_a_suggestion() {
        let variables = ["HOME", "COPPICE_ENDPOINT", "COPPICE_ZOEN"].map(String::from);
        assert_eq!(
            list_warnings(&parse_options(&[]), variables.into_iter()),
            ["ignoring the unknown environment variable COPPICE_ZOEN; the closest is COPPICE_ZONE"]
        );
    }

    #[test]
    fn test_plain_http_beyond_loopback_gets_a_warning() {
        let count_warnings = |arguments: &[&str]| list_warnings(&parse_options(arguments), std::iter::empty()).len();
        assert_eq!(count_warnings(&["--listen=0.0.0.0:8000", "--allow-plain-http"]), 1);
        assert_eq!(count_warnings(&["--listen=0.0.0.0:8000"]), 0);
        assert_eq!(count_warnings(&["--listen=0.0.0.0:8000", "--tls-cert-file=a", "--tls-key-file=b"]), 0);
    }

    #[test]
    fn test_name_with_trailing_comment_is_refused() {
        for argument in ["--zone=zone-a # rack 4", "--zone=zone-a\r", "--machine=db1 "] {
            let error = check_node_options(&parse_options(&[argument])).unwrap_err();
            assert!(error.to_string().contains("has a comment"), "argument={argument:?}");
        }
        check_node_options(&parse_options(&["--zone=rack 4"])).unwrap();
    }
}
