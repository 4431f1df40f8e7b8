//! The files outside the data directory that list the chains and incarnations in which a node has
//! started. An emptied directory looks like a new one, so only they can tell the two apart.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf, absolute};

use anyhow::{Context, ensure};
use meterchain_crypto::SecretKey;
use meterchain_node::NodeConfig;
use meterchain_types::Incarnation;

use crate::DataDirectory;
use crate::files::read_key_file;

/// The list in `record_directory`.
const RECORD_FILE_NAME: &str = "chains";

/// An incarnation that some node on this machine has recorded.
pub struct StartedIncarnation {
    /// The incarnation.
    pub incarnation: Incarnation,
    /// Whether that node has started in it, and had the producer key of the one that asks or, without a key, its name.
    pub is_own: bool,
}

impl DataDirectory {
    /// Fails unless [`Self::record_chain`] can write a list that outlasts this directory.
    pub(crate) fn check_chain_lists_are_writable(&self, config: &NodeConfig) -> anyhow::Result<()> {
        let path = &self.locate_chain_lists(config)?[0].path;
        let hint = match &config.record_directory {
            Some(directory) => {
                check_record_directory(directory, self.get_path(), get_key_file(config)?)?;
                ""
            }
            None => "; if the key is a mounted secret, set record_directory",
        };
        open_chain_list(path).map(drop).map_err(|error| {
            anyhow::anyhow!(
                "cannot record the new chain in {}: {error}{hint}",
                path.display()
            )
        })
    }

    /// Fails if a list shows that the producer of `config` has created this chain.
    pub(crate) fn check_chain_is_unlisted(&self, config: &NodeConfig) -> anyhow::Result<()> {
        for list in self.locate_chain_lists(config)? {
            let path = list.path.display();
            ensure!(
                !(list.has_line()).with_context(|| format!("cannot read {path}"))?,
                "{path} shows that this key has already created chain {}, and a second one would replace its final blocks; start the producer without this command, or see `meterchain chain resume --help` if the chain has halted",
                self.get_chain_id()
            );
        }
        Ok(())
    }

    /// Adds this chain to the lists of a producer, so that [`Self::create_chain`] refuses it. Only the
    /// first must be writable.
    pub(crate) fn record_chain(&self, config: &NodeConfig) -> anyhow::Result<()> {
        let lists = self.locate_chain_lists(config)?;
        let result = lists[0].add_line();
        for error in lists[1..].iter().filter_map(|list| list.add_line().err()) {
            tracing::debug!("{error:#}");
        }
        result
    }

    /// Returns the lists in `record_directory`, beside the key file, beside its target if it is a symbolic
    /// link, and beside the genesis file. The first and the last name the public key, so producers can
    /// share them, and they cover a copy of the key file.
    fn locate_chain_lists(&self, config: &NodeConfig) -> anyhow::Result<Vec<ChainList>> {
        let (key_file, chain_id) = (get_key_file(config)?, self.get_chain_id());
        let public_key = SecretKey::from_seed(read_key_file(key_file)?).public_key();
        let (line, keyed_line) = (chain_id.to_string(), format!("{chain_id} {public_key}"));
        let lists = [
            (get_record_path(config)?, &keyed_line),
            (Some(get_list_path(key_file)?), &line),
            (Some(get_list_path(&key_file.canonicalize()?)?), &line),
            (Some(get_list_path(&config.genesis_file)?), &keyed_line),
        ];
        let create_list = |(path, line): (Option<PathBuf>, &String)| {
            let line = line.clone();
            path.map(|path| ChainList { path, line })
        };
        Ok(lists.into_iter().filter_map(create_list).collect())
    }

    /// Records outside the data directory that `incarnation` exists, so that a later recovery from an
    /// older backup takes a higher number.
    pub fn record_recovery(
        &self,
        config: &NodeConfig,
        incarnation: Incarnation,
    ) -> anyhow::Result<()> {
        self.add_incarnation_line(config, incarnation, " (chain resume)")
    }

    /// Like [`Self::record_recovery`], and also that the node has started in `incarnation`, so that it
    /// never starts that one a second time.
    pub(crate) fn record_incarnation(
        &self,
        config: &NodeConfig,
        incarnation: Incarnation,
    ) -> anyhow::Result<()> {
        self.add_incarnation_line(config, incarnation, "")
    }

    /// One writable list is enough.
    fn add_incarnation_line(
        &self,
        config: &NodeConfig,
        incarnation: Incarnation,
        suffix: &str,
    ) -> anyhow::Result<()> {
        let (paths, node) = locate_incarnation_lists(config)?;
        let line = format!(
            "{} incarnation {incarnation} {node}{suffix}",
            self.get_chain_id()
        );
        let add_line = |path| {
            ChainList {
                path,
                line: line.clone(),
            }
            .add_line()
        };
        paths
            .into_iter()
            .map(add_line)
            .reduce(Result::or)
            .unwrap_or(Ok(()))
            .with_context(|| format!(
                "cannot record incarnation {}, so a later recovery could reuse it; if the node's files are read-only, set record_directory or generate the systemd unit again",
                incarnation.number
            ))
    }

    /// Returns what [`Self::record_recovery`] and [`Self::record_incarnation`] have recorded.
    pub fn list_started_incarnations(
        &self,
        config: &NodeConfig,
    ) -> anyhow::Result<Vec<StartedIncarnation>> {
        let (paths, own_node) = locate_incarnation_lists(config)?;
        let prefix = format!("{} incarnation ", self.get_chain_id());
        let parse_line = |line: &str| {
            let (incarnation, node) = line.strip_prefix(&prefix)?.split_once(' ')?;
            let (number, salt) = incarnation.split_once('-')?;
            Some(StartedIncarnation {
                incarnation: Incarnation {
                    number: number.parse().ok()?,
                    salt: u64::from_str_radix(salt, 16).ok()?,
                },
                is_own: node == own_node,
            })
        };
        let mut started = Vec::new();
        for path in paths {
            let text = read_chain_list(&path)
                .with_context(|| format!("cannot read {}", path.display()))?;
            started.extend(text.lines().filter_map(parse_line));
        }
        Ok(started)
    }
}

/// A file of created chains, and the line that stands for one chain and key in it.
struct ChainList {
    path: PathBuf,
    line: String,
}

impl ChainList {
    fn has_line(&self) -> io::Result<bool> {
        Ok(read_chain_list(&self.path)?.contains(&self.line))
    }

    fn add_line(&self) -> anyhow::Result<()> {
        let Self { path, line } = self;
        if read_chain_list(path).is_ok_and(|text| text.lines().any(|other| other == line)) {
            return Ok(());
        }
        let append_line = || {
            let mut file = open_chain_list(path)?;
            // Producers can share the file, so the line takes one write.
            file.write_all(format!("{line}\n").as_bytes())?;
            file.sync_all()?;
            File::open(path.with_file_name(""))?.sync_all()
        };
        append_line().with_context(|| format!("cannot add the line {line} to {}", path.display()))
    }
}

/// Returns the lists beside the genesis file, beside a producer's key file and in `record_directory`,
/// and what names the node there.
fn locate_incarnation_lists(config: &NodeConfig) -> anyhow::Result<(Vec<PathBuf>, String)> {
    let (mut paths, mut node) = (
        vec![get_list_path(&config.genesis_file)?],
        config.name.clone(),
    );
    if let Some(producer) = &config.producer {
        paths.push(get_list_path(&producer.key_file)?);
        node = (SecretKey::from_seed(read_key_file(&producer.key_file)?).public_key()).to_string();
    }
    paths.extend(get_record_path(config)?);
    Ok((paths, node))
}

fn get_key_file(config: &NodeConfig) -> anyhow::Result<&Path> {
    let producer = (config.producer.as_ref()).context("the node is not a producer")?;
    Ok(&producer.key_file)
}

fn get_list_path(file: &Path) -> io::Result<PathBuf> {
    Ok(absolute(file)?.with_added_extension("chains"))
}

/// Fails if `record_directory` is missing, because an unmounted volume must not pass for an empty list.
fn get_record_path(config: &NodeConfig) -> anyhow::Result<Option<PathBuf>> {
    let resolve_path = |directory: &PathBuf| {
        (directory
            .canonicalize()
            .map(|path| path.join(RECORD_FILE_NAME)))
        .with_context(|| format!("cannot open record_directory {}", directory.display()))
    };
    config
        .record_directory
        .as_ref()
        .map(resolve_path)
        .transpose()
}

/// A list beside the key is lost only together with that key. This holds `directory` to the same: no loss
/// of `data_directory`, or of its file system, may take the list and leave the key.
fn check_record_directory(
    directory: &Path,
    data_directory: &Path,
    key_file: &Path,
) -> anyhow::Result<()> {
    let get_device = |path: &Path| path.metadata().map(|metadata| metadata.dev());
    let data_device = get_device(data_directory)?;
    let shares_disk = get_device(directory)? == data_device && get_device(key_file)? != data_device;
    ensure!(
        !(shares_disk || (directory.canonicalize()?).starts_with(data_directory.canonicalize()?)),
        "record_directory {} would be lost together with data_directory {}, while the key remains; put it on another persistent volume",
        directory.display(),
        data_directory.display()
    );
    Ok(())
}

fn read_chain_list(path: &Path) -> io::Result<String> {
    match fs::read_to_string(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(String::new()),
        result => result,
    }
}

fn open_chain_list(path: &Path) -> io::Result<File> {
    OpenOptions::new()
        .read(true)
        .append(true)
        .create(true)
        .open(path)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn record_directory_may_share_the_data_disk_only_together_with_the_key() {
        let disk = tempfile::tempdir().unwrap();
        let [records, data] = ["records", "data"].map(|name| disk.path().join(name));
        fs::create_dir(&records).and(fs::create_dir(&data)).unwrap();
        let (same_disk, other_disk) = (disk.path(), Path::new("/proc"));
        assert!(check_record_directory(&records, &data, same_disk).is_ok());
        assert!(check_record_directory(other_disk, &data, other_disk).is_ok());
        assert!(check_record_directory(&records, &data, other_disk).is_err());
        assert!(check_record_directory(&data, &data, same_disk).is_err());
    }
}
