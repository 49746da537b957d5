---
- name: Start the stopped hosts, and find the quarantined ones
  hosts: all
  become: true
  gather_facts: false
  tasks:
    - name: Wake
      ansible.builtin.import_role:
        name: qmesh
        tasks_from: wake
    - name: Ask
      ansible.builtin.import_role:
        name: qmesh
        tasks_from: accused

- name: Publish the signed manifests to the others that reach most of the mesh
  hosts: all:!qmesh_accused:!qmesh_silent:!qmesh_apart
  become: true
  gather_facts: false
  tasks:
    - name: Distribute
      ansible.builtin.import_role:
        name: qmesh
        tasks_from: distribute

# They cannot tell whether a handover would wait, and would spread a manifest that the others have refused for that.
- name: Publish them to those that are cut off, or have just started
  hosts: all:!qmesh_accused:!qmesh_silent:!qmesh_in_touch
  become: true
  gather_facts: false
  tasks:
    - name: Follow
      vars:
        qmesh_before: "{{ groups.qmesh_in_touch | default([]) }}"
      ansible.builtin.import_role:
        name: qmesh
        tasks_from: follow

# Only a running host can judge a new key or a move. A new host that starts with a refused manifest gets no links.
- name: Give them to those that do not answer, and start them
  hosts: all:!qmesh_accused:!qmesh_answering
  become: true
  gather_facts: false
  tasks:
    # A host that is cut off cannot check, and refuses. It may need the new host to get its link back.
    - name: Follow
      vars:
        qmesh_before: "{{ groups.qmesh_answering | default([]) }}"
      ansible.builtin.import_role:
        name: qmesh
        tasks_from: follow

# A quarantined host would accept and spread a manifest that rotates its key, which the others refuse.
- name: Give them to the quarantined hosts, if no other has refused
  hosts: all:!qmesh_trusted
  become: true
  gather_facts: false
  tasks:
    - name: Require that the others took them
      ansible.builtin.assert:
        that: groups.qmesh_trusted | default([]) | map('extract', hostvars) | rejectattr('qmesh_given', 'defined') | list | length == 0
        fail_msg: "{{ inventory_hostname }} is quarantined, and gets no manifest that another host has not taken"
        quiet: true
    - name: Distribute
      ansible.builtin.import_role:
        name: qmesh
        tasks_from: distribute

- name: Check that each host can vote
  hosts: all
  become: true
  gather_facts: false
  tasks:
    - name: Confirm
      ansible.builtin.import_role:
        name: qmesh
        tasks_from: confirm
