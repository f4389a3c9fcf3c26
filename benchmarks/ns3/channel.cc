// Carries the simulator's frames over ns-3's IEEE 802.15.4 PHY and MAC, with the standard's default parameters.
//
// Times are microseconds. Commands on standard input:
//   N device_count          L first second          S time sender receiver byte_count index          R end_time
// R prints these lines while it runs, and then "E":
//   T time device byte_count    a transmission starts
//   D time index                the receiver's PHY decoded the frame; reply 1 to pass it to the MAC, 0 to drop it
//   A time index                the sender's PHY decoded the frame's MAC acknowledgment; reply as for D
//   F time index                the frame left the sender's queue, or the queue was full
#include <ns3/constant-position-mobility-model.h>
#include <ns3/core-module.h>
#include <ns3/flow-id-tag.h>
#include <ns3/lr-wpan-mac-header.h>
#include <ns3/lr-wpan-net-device.h>
#include <ns3/node.h>
#include <ns3/packet.h>
#include <ns3/propagation-loss-model.h>
#include <ns3/single-model-spectrum-channel.h>

#include <deque>
#include <iostream>

using namespace ns3;

constexpr size_t QUEUE_FRAME_COUNT = 8;
constexpr int PHY_HEADER_BYTES = 6;
constexpr int MAC_OVERHEAD_BYTES = 11;
// Within this range of path loss, a frame without interference is always decoded and carrier sense detects it.
constexpr double MIN_LINK_LOSS_DB = 80, MAX_LINK_LOSS_DB = 95;

struct Station {
    Ptr<LrWpanNetDevice> device;
    // The indices of the frames in the MAC's queue.
    std::deque<uint32_t> queue;
};

std::vector<Station> stations;

Mac16Address get_address(long station) {
    uint8_t bytes[2] = {uint8_t((station + 1) >> 8), uint8_t(station + 1)};
    Mac16Address address;
    address.CopyFrom(bytes);
    return address;
}

std::ostream& print_event(char kind, long value) {
    return std::cout << kind << ' ' << Simulator::Now().GetMicroSeconds() << ' ' << value;
}

void handle_transmission(long station, Ptr<const Packet> packet) {
    print_event('T', station) << ' ' << packet->GetSize() + PHY_HEADER_BYTES << '\n';
}

// The simulator's link loss and faults apply below the MAC, so that MAC retries repair them.
void handle_reception(long station, uint32_t length, Ptr<Packet> packet, uint8_t link_quality) {
    LrWpanMacHeader header;
    packet->PeekHeader(header);
    FlowIdTag tag;
    bool is_delivered = true;
    if (header.IsAcknowledgment() && !stations[station].queue.empty()) {
        print_event('A', stations[station].queue.front()) << std::endl;
        std::cin >> is_delivered;
    } else if (header.IsData() && header.GetShortDstAddr() == get_address(station) && packet->PeekPacketTag(tag)) {
        print_event('D', tag.GetFlowId()) << std::endl;
        std::cin >> is_delivered;
    }
    if (is_delivered) {
        stations[station].device->GetMac()->PdDataIndication(length, packet, link_quality);
    }
}

void release_frame(uint32_t index) {
    print_event('F', index) << '\n';
}

void handle_confirmation(long station, McpsDataConfirmParams) {
    // The receiver decodes the frame at this same time, in a later event.
    Simulator::Schedule(MicroSeconds(1), &release_frame, stations[station].queue.front());
    stations[station].queue.pop_front();
}

void ignore_indication(McpsDataIndicationParams, Ptr<Packet>) {}

void send_frame(long sender, long receiver, long byte_count, uint32_t index) {
    if (stations[sender].queue.size() >= QUEUE_FRAME_COUNT) {
        return release_frame(index);
    }
    stations[sender].queue.push_back(index);
    auto packet = Create<Packet>(byte_count - PHY_HEADER_BYTES - MAC_OVERHEAD_BYTES);
    packet->AddPacketTag(FlowIdTag(index));
    auto mac = stations[sender].device->GetMac();
    McpsDataRequestParams parameters;
    parameters.m_srcAddrMode = parameters.m_dstAddrMode = SHORT_ADDR;
    parameters.m_dstPanId = 0;
    parameters.m_dstAddr = get_address(receiver);
    parameters.m_txOptions = mac->GetMacMaxFrameRetries() > 0 ? TX_OPTION_ACK : TX_OPTION_NONE;
    mac->McpsDataRequest(parameters, packet);
}

void add_station(Ptr<SpectrumChannel> channel, int mac_retry_count) {
    long station = stations.size();
    auto device = CreateObject<LrWpanNetDevice>();
    device->SetAddress(get_address(station));
    device->SetChannel(channel);
    CreateObject<Node>()->AddDevice(device);
    device->GetPhy()->SetMobility(CreateObject<ConstantPositionMobilityModel>());
    device->GetPhy()->SetPdDataIndicationCallback(MakeBoundCallback(&handle_reception, station));
    device->GetPhy()->TraceConnectWithoutContext("PhyTxBegin", MakeBoundCallback(&handle_transmission, station));
    device->GetMac()->SetMacMaxFrameRetries(mac_retry_count);
    device->GetMac()->SetMcpsDataConfirmCallback(MakeBoundCallback(&handle_confirmation, station));
    device->GetMac()->SetMcpsDataIndicationCallback(MakeCallback(&ignore_indication));
    stations.push_back({device, {}});
}

int main(int argument_count, char** arguments) {
    int mac_retry_count = 0;
    CommandLine command_line;
    command_line.AddValue("mac-retry-count", "macMaxFrameRetries; 0 disables MAC acknowledgments", mac_retry_count);
    command_line.Parse(argument_count, arguments);
    auto path_loss = CreateObject<MatrixPropagationLossModel>();
    auto channel = CreateObject<SingleModelSpectrumChannel>();
    channel->AddPropagationLossModel(path_loss);
    channel->SetAttribute("MaxLossDb", DoubleValue(MAX_LINK_LOSS_DB));
    auto generator = CreateObject<UniformRandomVariable>();
    auto get_mobility = [](long station) { return stations[station].device->GetPhy()->GetMobility(); };
    long time, first, second, byte_count, index, device_count;
    for (char command; std::cin >> command;) {
        if (command == 'N' && std::cin >> device_count) {
            while (device_count-- > 0) {
                add_station(channel, mac_retry_count);
            }
        } else if (command == 'L' && std::cin >> first >> second) {
            double loss_db = generator->GetValue(MIN_LINK_LOSS_DB, MAX_LINK_LOSS_DB);
            path_loss->SetLoss(get_mobility(first), get_mobility(second), loss_db);
        } else if (command == 'S' && std::cin >> time >> first >> second >> byte_count >> index) {
            Simulator::Schedule(MicroSeconds(time) - Simulator::Now(), &send_frame, first, second, byte_count, index);
        } else if (command == 'R' && std::cin >> time) {
            Simulator::Stop(MicroSeconds(time) - Simulator::Now());
            Simulator::Run();
            std::cout << 'E' << std::endl;
        } else {
            NS_FATAL_ERROR("malformed command " << command);
        }
    }
    Simulator::Destroy();
    stations.clear();
}
