//! Reads a whole list from a netlink family other than routing's.

use std::io;

use netfilter_core::{
    NLM_F_DUMP, NLM_F_REQUEST, NetlinkDeserializable, NetlinkMessage, NetlinkPayload, NetlinkSerializable,
};
use netlink_sys::Socket;

pub fn dump<M: NetlinkSerializable + NetlinkDeserializable>(
    family: i32,
    mut request: NetlinkMessage<M>,
    mut each: impl FnMut(M),
) -> io::Result<()> {
    request.header.flags = NLM_F_REQUEST | NLM_F_DUMP;
    request.finalize();
    let (socket, mut buffer) = (Socket::new(family)?, vec![0; 1 << 16]);
    request.serialize(&mut buffer[..request.buffer_len()]);
    socket.send(&buffer[..request.buffer_len()], 0)?;
    loop {
        let size = socket.recv(&mut buffer, 0)?;
        let mut rest = &buffer[..size];
        while !rest.is_empty() {
            let answer = NetlinkMessage::<M>::deserialize(rest).map_err(io::Error::other)?;
            rest = rest.get((answer.header.length as usize).next_multiple_of(4)..).unwrap_or_default();
            match answer.payload {
                NetlinkPayload::InnerMessage(found) => each(found),
                NetlinkPayload::Error(error) => return Err(error.to_io()),
                NetlinkPayload::Done(done) if done.code < 0 => {
                    return Err(io::Error::from_raw_os_error(-done.code));
                }
                _ => return Ok(()),
            }
        }
    }
}
