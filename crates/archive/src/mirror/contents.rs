//! Names the mirror's objects, and decides which of them are current. Performs no I/O.

use std::collections::{BTreeMap, BTreeSet};

use groupstore_consensus::RaftGroupId;
use serde::{Deserialize, Serialize};

use crate::file::{ArchiveFile, FileKind, FileName};

/// Whole frames of one file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Part {
    pub start_offset: u64,
    pub end_offset: u64,
    /// The log index of its last frame. Each part of a snapshot but the last has 0.
    pub last_index: u64,
}

/// An object that belongs to one archive file.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Object {
    Part(Part),
    /// Empty. The file is a snapshot, and the mirror has it and its changes up to `last_index`.
    Marker {
        last_index: u64,
        mirror_id: u32,
    },
    /// The temporary file of an interrupted write.
    Temporary {
        suffix: String,
    },
}

pub fn format_group_prefix(group_id: RaftGroupId) -> String {
    format!("{:04}", group_id.0)
}

impl Object {
    fn parse_suffix(suffix: &str) -> Self {
        let (kind, numbers) = suffix.split_once('-').unwrap_or_default();
        let numbers: Result<Vec<u64>, _> = numbers.split('-').map(str::parse).collect();
        match (kind, numbers.as_deref()) {
            ("part", Ok(&[start_offset, end_offset, last_index])) => {
                Self::Part(Part { start_offset, end_offset, last_index })
            }
            ("marker", Ok(&[last_index, mirror_id])) => {
                Self::Marker { last_index, mirror_id: mirror_id as u32 }
            }
            _ => Self::Temporary { suffix: suffix.into() },
        }
    }

    pub fn format_key(&self, file: &ArchiveFile) -> String {
        let suffix = match self {
            Self::Part(Part { start_offset, end_offset, last_index }) => {
                format!("part-{start_offset}-{end_offset}-{last_index}")
            }
            Self::Marker { last_index, mirror_id } => format!("marker-{last_index}-{mirror_id}"),
            Self::Temporary { suffix } => suffix.clone(),
        };
        let name = FileName { file: file.clone(), is_partial: false };
        format!("{}/{name}_{suffix}", format_group_prefix(file.group_id))
    }
}

/// The latest marker, which is what a restore reaches.
#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RecoveryPoint {
    pub snapshot: ArchiveFile,
    pub last_index: u64,
    pub mirror_id: u32,
}

/// The mirror's objects of one group.
#[derive(Default)]
pub struct GroupContents {
    objects: BTreeMap<ArchiveFile, BTreeSet<Object>>,
}

impl GroupContents {
    /// Ignores the names that belong to no archive file of the group.
    pub fn parse(group_id: RaftGroupId, names: &[String]) -> Self {
        let mut contents = Self::default();
        for (stem, suffix) in names.iter().filter_map(|name| name.split_once('_')) {
            if let Some(FileName { file, is_partial: false }) = FileName::parse(stem)
                && file.group_id == group_id
            {
                contents.insert_object(file, Object::parse_suffix(suffix));
            }
        }
        contents
    }

    pub fn insert_object(&mut self, file: ArchiveFile, object: Object) {
        self.objects.entry(file).or_default().insert(object);
    }

    pub fn remove_object(&mut self, file: &ArchiveFile, object: &Object) {
        if let Some(objects) = self.objects.get_mut(file)
            && objects.remove(object)
            && objects.is_empty()
        {
            self.objects.remove(file);
        }
    }

    pub fn contains_object(&self, file: &ArchiveFile, object: &Object) -> bool {
        self.objects.get(file).is_some_and(|objects| objects.contains(object))
    }

    pub fn has_other_index(&self, index_id: u64) -> bool {
        self.objects.keys().any(|file| file.lineage.index_id != index_id)
    }

    pub fn find_recovery_point(&self) -> Option<RecoveryPoint> {
        let mut snapshots =
            self.objects.iter().rev().filter(|(file, _)| file.kind == FileKind::Snapshot);
        snapshots.find_map(|(file, objects)| {
            objects.iter().rev().find_map(|object| match *object {
                Object::Marker { last_index, mirror_id } => {
                    Some(RecoveryPoint { snapshot: file.clone(), last_index, mirror_id })
                }
                _ => None,
            })
        })
    }

    /// The snapshot and the change files that lead to the recovery point.
    pub fn list_restorable_files(&self) -> Vec<ArchiveFile> {
        let Some(RecoveryPoint { snapshot, last_index, .. }) = self.find_recovery_point() else {
            return Vec::new();
        };
        let is_continuation = |file: &ArchiveFile| {
            file.kind != FileKind::Snapshot
                && file.lineage == snapshot.lineage
                && file.start_index < last_index
        };
        let files = self.objects.range(&snapshot..).map(|(file, _)| file);
        files.filter(|file| **file == snapshot || is_continuation(file)).cloned().collect()
    }

    /// The parts that cover `file` from its start, up to the first gap. They may overlap, but none
    /// contains another.
    pub fn list_parts(&self, file: &ArchiveFile) -> Vec<Part> {
        let mut parts = Vec::<Part>::new();
        for object in self.objects.get(file).into_iter().flatten() {
            let end_offset = parts.last().map_or(0, |last| last.end_offset);
            if let Object::Part(part) = object
                && (part.start_offset..part.end_offset).contains(&end_offset)
            {
                parts.pop_if(|last| last.start_offset == part.start_offset);
                parts.push(*part);
            }
        }
        parts
    }

    /// The objects whose replacement the mirror holds.
    pub fn list_obsolete_objects(&self) -> Vec<(&ArchiveFile, &Object)> {
        let Some(point) = self.find_recovery_point() else { return Vec::new() };
        let mut obsolete_objects = Vec::new();
        for (file, objects) in &self.objects {
            let parts = self.list_parts(file);
            let end_offset = parts.last().map_or(0, |last| last.end_offset);
            let is_obsolete = |object: &&Object| match object {
                _ if *file < point.snapshot => true,
                Object::Part(part) => {
                    part.end_offset <= end_offset && parts.binary_search(part).is_err()
                }
                Object::Marker { last_index, .. } => *last_index < point.last_index,
                Object::Temporary { .. } => false,
            };
            obsolete_objects
                .extend(objects.iter().filter(is_obsolete).map(|object| (file, object)));
        }
        obsolete_objects
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHANGES: FileKind = FileKind::Changes { previous: None };

    fn create_file(sequence: u64, kind: FileKind, start_index: u64) -> ArchiveFile {
        let mut file = ArchiveFile { start_index, ..FileName::create_example(1, kind).file };
        file.number.sequence = sequence;
        file
    }

    fn parse_contents(objects: &[(&ArchiveFile, &str)]) -> GroupContents {
        let names = objects.iter().map(|(file, suffix)| {
            let key = Object::parse_suffix(suffix).format_key(file);
            assert!(key.ends_with(suffix), "{key}");
            key.strip_prefix("0001/").unwrap().to_owned()
        });
        GroupContents::parse(RaftGroupId(1), &Vec::from_iter(names.chain(["other_file".into()])))
    }

    fn list_obsolete_suffixes(contents: &GroupContents) -> Vec<String> {
        let keys = contents
            .list_obsolete_objects()
            .into_iter()
            .map(|(file, object)| object.format_key(file));
        keys.map(|key| key.split_once('_').unwrap().1.into()).collect()
    }

    #[test]
    fn part_is_obsolete_only_if_one_other_contains_it() {
        let file = create_file(1, FileKind::Snapshot, 1);
        let suffixes = [
            "part-0-10-0",
            "part-10-20-0",
            "part-0-30-0",
            "part-20-40-0",
            "part-50-60-1",
            "marker-1-7",
        ];
        let contents = parse_contents(&suffixes.map(|suffix| (&file, suffix)));
        let ranges =
            contents.list_parts(&file).into_iter().map(|part| part.start_offset..part.end_offset);
        assert_eq!(Vec::from_iter(ranges), [0..30, 20..40]);
        assert_eq!(list_obsolete_suffixes(&contents), ["part-0-10-0", "part-10-20-0"]);
    }

    #[test]
    fn new_snapshot_replaces_the_old_files_only_once_it_has_a_marker() {
        let old_files = [create_file(1, FileKind::Snapshot, 1), create_file(2, CHANGES, 1)];
        let new_files = [create_file(3, FileKind::Snapshot, 8), create_file(4, CHANGES, 8)];
        let mut objects = vec![
            (&old_files[0], "part-0-10-1"),
            (&old_files[0], "marker-1-7"),
            (&old_files[0], "marker-5-7"),
            (&old_files[1], "part-0-10-5"),
            (&old_files[1], "part-10-20-6.tmp"),
            (&new_files[0], "part-0-10-8"),
            (&new_files[1], "part-0-10-9"),
        ];
        let contents = parse_contents(&objects);
        assert_eq!(contents.list_restorable_files(), old_files);
        assert_eq!(list_obsolete_suffixes(&contents), ["marker-1-7"]);

        objects.push((&new_files[0], "marker-9-7"));
        let contents = parse_contents(&objects);
        assert_eq!(contents.list_restorable_files(), new_files);
        let expected = Vec::from_iter(objects[..5].iter().map(|(_, suffix)| *suffix));
        assert_eq!(list_obsolete_suffixes(&contents), expected);
    }
}
