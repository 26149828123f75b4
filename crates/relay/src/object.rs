//! Makes the maps of the compiled program, and links its parts.
//!
//! aya's own loader would first parse all of the kernel's type information, which the program does not use. That takes twice
//! as long as the verifier, and doubles a small daemon's peak memory.

use std::collections::BTreeMap;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};

use anyhow::Context;
use aya::maps::{Map, MapData};
use neap_sys::bpf::Kind;

pub struct Object {
    tc: aya_obj::Object,
    xdp: aya_obj::Object,
    maps: BTreeMap<String, MapData>,
}

impl Object {
    /// The maps of these names get room for so many entries.
    pub fn new(sizes: &[(&str, usize)]) -> anyhow::Result<Self> {
        let mut tc = aya_obj::Object::parse(aya::include_bytes_aligned!(concat!(env!("OUT_DIR"), "/tc.o")))?;
        let mut xdp =
            aya_obj::Object::parse(aya::include_bytes_aligned!(concat!(env!("OUT_DIR"), "/xdp.o")))?;
        let (mut layouts, mut maps) = (BTreeMap::from_iter(tc.maps.clone()), BTreeMap::new());
        for &(name, entries) in sizes {
            layouts.get_mut(name).context("the program lacks a map")?.set_max_entries(entries as u32);
        }
        for (name, layout) in &layouts {
            anyhow::ensure!(layout.data().is_empty(), "the program has constants in memory");
            maps.insert(name.clone(), MapData::create(layout.clone(), name, None)?);
        }
        for object in [&mut tc, &mut xdp] {
            let (own, code) =
                (std::mem::take(&mut object.maps), object.functions.keys().map(|it| it.0).collect());
            let files =
                own.iter().map(|(name, layout)| (name.as_str(), maps[name].fd().as_fd().as_raw_fd(), layout));
            object.relocate_maps(files, &code)?;
            object.relocate_calls(&code)?;
        }
        Ok(Self { tc, xdp, maps })
    }

    /// It must stay open until the parts that use it have been loaded.
    pub fn take_map(&mut self, name: &str) -> anyhow::Result<MapData> {
        self.maps.remove(name).context("the program lacks a map")
    }

    pub fn take_as<T: TryFrom<Map, Error = aya::maps::MapError>>(&mut self, name: &str) -> anyhow::Result<T> {
        Ok(Map::from_map_data(self.take_map(name)?)?.try_into()?)
    }

    pub fn load(&self, kind: Kind, name: &str) -> anyhow::Result<OwnedFd> {
        let linked = if kind == Kind::Xdp { &self.xdp } else { &self.tc };
        let program = linked.programs.get(name).context("the program lacks a part")?;
        let code = &linked.functions[&program.function_key()].instructions;
        let words = code.iter().map(|it| {
            let ([a, b], [c, d, e, f]) = (it.off.to_le_bytes(), it.imm.to_le_bytes());
            [it.code, it.src_reg() << 4 | it.dst_reg(), a, b, c, d, e, f]
        });
        Ok(neap_sys::bpf::load(kind, name, &program.license, &Vec::from_iter(words))?)
    }
}
