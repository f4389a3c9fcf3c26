"""A heterogeneous MODFLOW 6 model of a river valley with 30 devices, and reference runs of the mf6 program."""

from dataclasses import dataclass

import flopy
import networkx
import numpy
from flopy.utils.gridutil import get_disv_kwargs

from nexmoor.modflow import Well

ROW_COUNT, COLUMN_COUNT, CELL_WIDTH_M = 40, 20, 250.0
GRAPH = networkx.convert_node_labels_to_integers(networkx.grid_2d_graph(6, 5))
#: Devices 0 and 1 share a cell.
DEVICE_CELLS = {device: (3 + device // 5 * 6, 9 + max(device, 1) % 5 * 2) for device in GRAPH}
#: The model's own pumping per cycle of 300 s.
REFERENCE_M3 = dict.fromkeys(GRAPH, 0.5)


@dataclass(frozen=True)
class Valley:
    is_confined: bool = True
    has_newton: bool = False
    has_xt3d: bool = False
    has_vertex_grid: bool = False
    is_transient: bool = False
    #: The length of the transient stress period in seconds, and its number of time steps.
    transient_period: tuple = (90 * 86400, 3)
    layer_count: int = 1
    length_unit: tuple = ("meters", 1.0)
    time_unit: tuple = ("seconds", 1.0)

    def add_grid(self, model):
        meter = 1 / self.length_unit[1]
        shape = (self.layer_count, ROW_COUNT, COLUMN_COUNT)
        idomain = numpy.ones(shape, int)
        idomain[:, 8:27, 2:7] = 0
        grid = {
            **dict(zip(("nlay", "nrow", "ncol"), shape, strict=True)),
            **dict.fromkeys(("delr", "delc"), CELL_WIDTH_M * meter),
            "botm": list(numpy.linspace(40 * meter, 0, self.layer_count + 1)[1:]),
        }
        options = {
            "xorigin": 619653.0,
            "yorigin": 3353277.0,
            "angrot": 15.0,
            "length_units": self.length_unit[0],
        }
        if self.has_vertex_grid:
            grid = get_disv_kwargs(tp=40 * meter, **grid)
            flopy.mf6.ModflowGwfdisv(model, idomain=idomain.reshape(self.layer_count, -1), **grid, **options)
        else:
            flopy.mf6.ModflowGwfdis(model, top=40 * meter, idomain=idomain, **grid, **options)

    def get_cell(self, layer, row, column):
        return (layer, row * COLUMN_COUNT + column) if self.has_vertex_grid else (layer, row, column)

    def list_screens(self):
        """Returns each well's device, cell and share. Every well is screened in all layers."""
        shares = [1.0] if self.layer_count == 1 else [0.3, 0.7]
        return [
            (device, self.get_cell(layer, *cell), share)
            for device, cell in DEVICE_CELLS.items()
            for layer, share in enumerate(shares)
        ]

    def add_boundaries(self, model, allocations_m3):
        meter, second = 1 / self.length_unit[1], 1 / self.time_unit[1]
        river = [
            (self.get_cell(0, row, 14), (25 - row / 10) * meter, 0.002 * meter**2 / second, 5 * meter)
            for row in range(ROW_COUNT - 1)
        ]
        flopy.mf6.ModflowGwfriv(model, stress_period_data=river)
        outlet = [(self.get_cell(0, ROW_COUNT - 1, column), 20 * meter) for column in range(5, 15)]
        flopy.mf6.ModflowGwfchd(model, stress_period_data=outlet)
        flopy.mf6.ModflowGwfrcha(model, recharge=1.6e-9 * meter / second)
        flow = meter**3 / (300 * second)
        town_well = (self.get_cell(0, 33, 3), -2 * flow)
        periods = [REFERENCE_M3, allocations_m3] if self.is_transient else [allocations_m3]
        entries = [
            [
                town_well,
                *((cell, -share * volumes[device] * flow) for device, cell, share in self.list_screens()),
            ]
            for volumes in periods
        ]
        flopy.mf6.ModflowGwfwel(model, stress_period_data=dict(enumerate(entries)))

    def write_model(self, directory, allocations_m3=REFERENCE_M3):
        meter, second = 1 / self.length_unit[1], 1 / self.time_unit[1]
        simulation = flopy.mf6.MFSimulation(sim_ws=directory, verbosity_level=0)
        length_s, step_count = self.transient_period
        periods = [(1.0, 2, 1.0), *([(length_s * second, step_count, 1.0)] if self.is_transient else [])]
        flopy.mf6.ModflowTdis(simulation, time_units=self.time_unit[0], nper=len(periods), perioddata=periods)
        flopy.mf6.ModflowIms(
            simulation,
            outer_dvclose=1e-8,
            inner_dvclose=1e-10,
            outer_maximum=100,
            linear_acceleration="bicgstab" if self.has_newton or self.has_xt3d else "cg",
        )
        model = flopy.mf6.ModflowGwf(simulation, newtonoptions="newton" if self.has_newton else None)
        self.add_grid(model)
        flopy.mf6.ModflowGwfic(model, strt=30 * meter)
        conductivity = numpy.random.default_rng(1).lognormal(-9, 0.8, model.modelgrid.shape) * meter / second
        anisotropy = {"xt3doptions": True, "k22": conductivity / 3, "angle1": 30} if self.has_xt3d else {}
        flopy.mf6.ModflowGwfnpf(model, icelltype=int(not self.is_confined), k=conductivity, **anisotropy)
        if self.is_transient:
            flopy.mf6.ModflowGwfsto(
                model,
                ss=1e-4 / meter,
                sy=0.01,
                iconvert=int(not self.is_confined),
                steady_state={0: True},
                transient={1: True},
            )
        self.add_boundaries(model, allocations_m3)
        flopy.mf6.ModflowGwfoc(model, head_filerecord="model.hds", saverecord=[("head", "all")])
        simulation.set_all_data_external(external_data_folder="arrays")
        simulation.write_simulation(silent=True)
        return model

    def list_wells(self, model):
        """Returns the wells, a little off the centers of their cells."""
        x, y = model.modelgrid.xcellcenters, model.modelgrid.ycellcenters
        return [
            Well(device, x[cell[1:]] + 60, y[cell[1:]] - 40, cell[0], share)
            for device, cell, share in self.list_screens()
        ]

    def compute_heads_m(self, directory, allocations_m3):
        """Returns the heads of the mf6 program after the first time step of the last stress period."""
        model = self.write_model(directory, allocations_m3)
        assert model.simulation.run_simulation(silent=True)[0]
        return self.length_unit[1] * model.output.head().get_data(
            kstpkper=(0, int(self.is_transient))
        ).reshape(model.modelgrid.shape)
