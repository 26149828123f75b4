//! The node and its neighbours have a network namespace each, and a veth pair for each link.

use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddrV6, UdpSocket};
use std::os::fd::AsFd;
use std::process::{Command, exit};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use neap_config::PORT;
use neap_core::Span;
use neap_io::socket::{self, Device, Output, Sockets};
use neap_packet::path::{PLAIN, Path};
use neap_plane::Backend;
use neap_relay::Relay;
use neap_sandbox::{Namespace, Side};
use neap_sys::udp::{Data, Socket};
use nix::net::if_::if_nametoindex;
use nix::sched::{CloneFlags, unshare};
use nix::sys::socket::{setsockopt, sockopt};

use crate::rig::{Node, Rig, UDP_PORT};

// Only a process of one thread can enter the sandbox, and the test harness starts several.
ctor::declarative::ctor! {
    #[ctor(unsafe)]
    fn enter_sandbox() {
        neap_sandbox::favour();
        if let Side::Outside(code) = neap_sandbox::enter().unwrap() {
            exit(code.into());
        }
    }
}

pub struct OnSockets {
    node: Node,
    pub sockets: Arc<Sockets>,
    device: Device,
    program: UdpSocket,
    neighbours: Vec<UdpSocket>,
}

pub fn shell(script: &str) -> Result<()> {
    ensure!(Command::new("sh").args(["-ec", script]).status()?.success(), "failed: {script}");
    Ok(())
}

fn link_local(node: u16, interface: &str) -> Result<SocketAddrV6> {
    Ok(SocketAddrV6::new([0xfe80, 0, 0, 0, 0, 0, 0, node].into(), PORT, 0, if_nametoindex(interface)?))
}

fn with_room(socket: UdpSocket) -> Result<UdpSocket> {
    socket.set_nonblocking(true)?;
    setsockopt(&socket, sockopt::RcvBufForce, &(4 << 20))
        .or_else(|_| setsockopt(&socket, sockopt::RcvBuf, &(4 << 20)))?;
    Ok(socket)
}

fn read_all(socket: &UdpSocket) -> Vec<Vec<u8>> {
    let mut buffer = [0; 2000];
    let read = || match socket.recv(&mut buffer) {
        Err(error) if error.kind() == ErrorKind::WouldBlock => None,
        size => Some(buffer[..size.unwrap()].to_vec()),
    };
    std::iter::from_fn(read).collect()
}

/// Joins a new neighbour to the calling thread's namespace, and gives its socket.
fn neighbour(node: u16) -> Result<UdpSocket> {
    let namespace = Namespace::new()?;
    shell(&format!("ip link add to{node} up type veth peer name to1 netns {}", namespace.path()))?;
    shell(&format!("ip address add fe80::1/64 dev to{node} nodad"))?;
    let socket = namespace.within(|| {
        shell(&format!("ip link set to1 up; ip address add fe80::{node}/64 dev to1 nodad"))?;
        let socket = UdpSocket::bind(link_local(node, "to1")?)?;
        socket.connect(link_local(1, "to1")?)?;
        with_room(socket)
    })?;
    shell(&format!(
        "timeout 30 sh -c 'until ping -c1 -W0.2 fe80::{node}%to{node}; do :; done' >/dev/null 2>&1"
    ))?;
    Ok(socket)
}

impl Rig for OnSockets {
    fn new() -> Self {
        unshare(CloneFlags::CLONE_NEWNET).unwrap();
        let make = || -> Result<_> {
            let (neighbours, device) =
                (vec![neighbour(2)?, neighbour(3)?], Device::create("neap0", &mut None)?);
            neap_sandbox::sysctl("ipv6/conf/neap0/disable_ipv6", 1)?;
            shell("ip address add 10.9.0.1/24 dev neap0; ip link set neap0 txqueuelen 10000 up")?;
            let program = with_room(UdpSocket::bind((Ipv4Addr::UNSPECIFIED, UDP_PORT))?)?;
            let local = Some(*link_local(1, "to2")?.ip());
            let far_ends = [link_local(2, "to2")?, link_local(3, "to3")?]
                .map(|it| Path { local, ..Path::to(it, PLAIN) });
            Ok((neighbours, device, program, far_ends, Arc::new(Sockets::bind()?)))
        };
        let (neighbours, device, program, far_ends, sockets) = make().unwrap();
        let node = Node::new(neap_sys::now(), sockets.clone(), far_ends);
        Self { node, sockets, device, program, neighbours }
    }

    fn start(&mut self) {
        let (plane, sockets) = (self.node.plane.clone(), self.sockets.clone());
        let device = Device::from(self.device.as_fd().try_clone_to_owned().unwrap());
        plane.vouch(neap_sys::now());
        let relay = Arc::new(Relay::new(plane.clone(), None));
        thread::spawn(|| socket::run(plane, sockets, relay, device, None, false));
    }

    fn node(&self) -> &Node {
        &self.node
    }

    fn backend(&self) -> impl Backend {
        Output::new(&self.sockets, &self.device)
    }

    fn wait(&mut self, span: Span) {
        thread::sleep(Duration::from_micros(span.0));
    }

    fn arrive(&mut self, link: usize, datagram: &[u8]) {
        self.neighbours[link].send(datagram).unwrap();
    }

    fn take_sent(&mut self, link: usize) -> Vec<Vec<u8>> {
        read_all(&self.neighbours[link])
    }

    fn send_from_host(&mut self, to: u8, payload: &[u8]) {
        self.program.send_to(payload, (Ipv4Addr::new(10, 9, 0, to), UDP_PORT)).unwrap();
    }

    fn take_delivered(&mut self) -> Vec<Vec<u8>> {
        read_all(&self.program)
    }

    fn left_in_device(&mut self) -> usize {
        self.device.empty().len()
    }

    /// Three quarters of a queue's room, of which the kernel charges each full datagram about 2,300 bytes.
    fn backlog_that_overruns(&self) -> usize {
        Socket::bind(0, Data::Plain).unwrap().backlog(0).limit as usize * 3 / 4 / 2300
    }
}
